#include "server/broadcast/report_channel.h"

namespace kestrel::broadcast {
namespace {

/// A report is always cut the same way, whoever sends it.
constexpr std::size_t kPartBytes = 16 * 1024;
/// About what a frame adds to a report. On a slow link that is a good part of a small one.
constexpr std::size_t kFrameHeadingBytes = 20;
constexpr std::size_t kMostRepairPacketsInBlock = 128;
/// Terminals seldom take two blocks at once that are further apart, so a chain would only cost air.
constexpr Duration kLongestChainedInterval = std::chrono::milliseconds(100);
/// Most of the overhead of a larger block grows with its size, so sharing would delay reports and save
/// little.
constexpr std::size_t kPacketsOfAnEfficientBlock = 32;

// Shares of the interval between versions. The data leaves almost at once, for the sake of freshness. Parity
// is spread, so that one burst takes little of it, but ends before the next report, which would show a gap.
constexpr double kDataSpan = 0.12;
constexpr double kParitySpan = 0.5;
constexpr double kRepairSpan = 0.7;

}  // namespace

ReportChannel::ReportChannel(ReportJournal& journal, BlockMaker& maker, Version heard, Instant now)
    : journal_(journal), maker_(maker), next_{heard + 1} {
  journal.choose_streams(maker.epoch(), next_.version, maker.shard_bytes());
  repair_.assign(kSections.size(), RepairSource(journal.stream().row_bytes, now));
  // The window goes on from where the last sender left it.
  for (const ReportJournal::Entry& entry : journal.entries()) {
    for (const Section section : kSections) {
      const std::int64_t offset = journal.offset(entry, section);
      const bool recent = now - entry.committed < kLongestRepairWindow;
      if (entry.version <= heard && offset >= 0 && recent)
        repair_[section].add(offset, entry.records[section], entry.committed);
    }
  }
}

std::size_t ReportChannel::unsent_bytes() const {
  return journal_.bytes_from(next_.version) - sealed_of_next_ + queued_bytes_;
}

std::size_t ReportChannel::backlog_bytes() const {
  const auto& entries = journal_.entries();
  const Version newest = entries.empty() ? 0 : entries.back().version;
  const std::size_t versions =
      std::min<Version>(newest + 1 - std::min(next_.version, newest + 1), entries.size());
  return unsent_bytes() + versions * kSections.size() * kFrameHeadingBytes;
}

void ReportChannel::write_reports(std::size_t capacity, Bytes& payload) {
  for (bool first = true; const ReportJournal::Entry* entry = journal_.from(next_.version); first = false) {
    if (entry->version != next_.version) {
      next_ = {entry->version};
      sealed_of_next_ = 0;
    }
    const Bytes& record = entry->records[next_.section];
    const ByteView part = ByteView(record).subspan(next_.at, std::min(kPartBytes, record.size() - next_.at));
    if (!first && payload.size() + part.size() > capacity) return;
    const auto offset = static_cast<wire::StreamOffset>(journal_.offset(*entry, next_.section));
    wire::write_frame(payload, wire::ReportFrame{journal_.stream(), next_.section, next_.version, offset,
                                                 static_cast<std::uint32_t>(record.size()),
                                                 static_cast<std::uint32_t>(next_.at), part});
    repair_[next_.section].add(offset + next_.at, part, entry->committed);
    next_.at += part.size();
    sealed_of_next_ += part.size();
    if (next_.at < record.size()) continue;
    if (next_.section == kFirstSection) {
      next_ = {next_.version, kOtherSection};
    } else {
      sent_ = std::exchange(next_, {next_.version + 1}).version;
      sealed_of_next_ = 0;
    }
  }
}

std::vector<Bytes> ReportChannel::write_repair(Instant now, const ReportPace& pace, Bytes& payload) {
  wire::RepairFrame frame{.stream = journal_.stream(), .first_number = maker_.next_repair_number()};
  std::vector<Bytes> datagrams;
  for (const Section section : kSections) {
    RepairSource& source = repair_[section];
    const std::size_t due = std::min(source.advance(pace.repair[section], now), kMostRepairPacketsInBlock);
    frame.windows[section] = source.window();
    for (std::size_t made = 0; made < due; ++made) {
      const auto [row_class, row] =
          source.make(wire::block_id(maker_.epoch(), wire::Channel::kRepair, maker_.next_repair_number()));
      frame.packets.push_back({section, row_class, wire::short_digest_of(row)});
      datagrams.push_back(maker_.wrap_repair(row));
    }
  }
  wire::write_frame(payload, frame);
  return datagrams;
}

void ReportChannel::queue(std::span<Bytes> datagrams, bool repair, Instant from, Duration span) {
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    queued_bytes_ += datagrams[index].size();
    queued_.emplace(from + span * index / datagrams.size(), Packet{std::move(datagrams[index]), repair});
  }
}

void ReportChannel::seal_block(Instant now, const ReportPace& pace, const BeaconWriter& beacon) {
  Bytes payload;
  const bool with_certificate = beacon(payload, sent_);
  before_block_ = next_.version - 1;
  const std::size_t waiting = unsent_bytes();
  write_reports(pace.capacity, payload);
  const std::size_t reports = waiting - unsent_bytes();
  std::vector<Bytes> repair = write_repair(now, pace, payload);
  const bool chained = now - std::exchange(sealed_, now) < kLongestChainedInterval;
  auto [datagrams, data_packets] = maker_.seal(wire::Channel::kReport, payload, with_certificate, chained);
  const std::size_t overhead = datagrams.size() * wire::air_bytes(datagrams.front()) - reports;
  const Duration hold =
      std::min(from_seconds(static_cast<double>(overhead) / pace.overhead_rate), kLongestHold);
  hold_until_ = data_packets < kPacketsOfAnEfficientBlock ? now + hold : now;

  const auto share = [&](double part) { return from_seconds(seconds(pace.interval) * part); };
  queue(std::span(datagrams).first(data_packets), false, now, share(kDataSpan));
  queue(std::span(datagrams).subspan(data_packets), false, now + share(kDataSpan), share(kParitySpan));
  queue(repair, true, now + share(kDataSpan), share(kRepairSpan));
}

std::optional<ReportChannel::Packet> ReportChannel::take_packet(Instant now, const ReportPace& pace,
                                                                const BeaconWriter& beacon) {
  const std::size_t waiting = unsent_bytes() - queued_bytes_;
  const bool block_due = waiting > 0 && (now >= hold_until_ || waiting >= pace.capacity);
  if (block_due && queued_.empty()) seal_block(now, pace, beacon);
  // The rest of one block makes way for the next.
  if (queued_.empty() || (queued_.begin()->first > now && !block_due)) return std::nullopt;
  Packet packet = std::move(queued_.extract(queued_.begin()).mapped());
  queued_bytes_ -= packet.datagram.size();
  return packet;
}

}  // namespace kestrel::broadcast
