#include "server/broadcast/report_sender.h"

namespace kestrel::broadcast {
namespace {

/// Within blocks, a report is always cut the same way, whoever sends it.
constexpr std::size_t kPartBytes = 16 * 1024;
/// Reports of more rows than this follow their block, so that a lost packet costs one row and not all.
constexpr std::size_t kMostRowsInBlock = 6;
/// Rows rely on the sums of later blocks, and on a terminal's keeping those of earlier ones. So where the
/// window is sized for a cache with no room for this many, reports stay in their blocks, whose parity needs
/// nothing else.
constexpr std::size_t kLeastBlocksInWindow = 4;
/// A section that is less than this share of a row stays in the block even then, and so needs no sums.
constexpr double kSmallSection = 0.25;
/// About what a frame adds to a report. On a slow link that is a good part of a small one.
constexpr std::size_t kFrameHeadingBytes = 20;
constexpr std::size_t kMostRepairPacketsInBlock = 128;
/// Terminals seldom take two blocks at once that are further apart, so a chain would only cost air.
constexpr Duration kLongestChainedInterval = std::chrono::milliseconds(100);
/// Most of the overhead of a larger block grows with its size, so sharing would delay reports and save
/// little.
constexpr std::size_t kPacketsOfAnEfficientBlock = 32;

// Shares of the interval between versions. The data leaves at once, for the sake of freshness. Parity is
// spread, so that one burst takes little of it, but ends before the next report, which would show a gap.
constexpr double kParityDelay = 0.12;
constexpr double kParitySpan = 0.5;
constexpr double kRepairSpan = 0.7;

}  // namespace

ReportSender::ReportSender(ReportJournal& journal, BlockMaker& maker, Version heard, Instant now)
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
    replayed_through_ = entry.version;
  }
  block_starts_ = stream_ends();
}

BySection<wire::StreamOffset> ReportSender::stream_ends() const {
  return {repair_[kFirstSection].window().end, repair_[kOtherSection].window().end};
}

std::size_t ReportSender::unsent_bytes() const {
  return journal_.bytes_from(next_.version) - sealed_of_next_ + queued_bytes_;
}

std::size_t ReportSender::backlog_bytes() const {
  const auto& entries = journal_.entries();
  const Version newest = entries.empty() ? 0 : entries.back().version;
  const std::size_t versions =
      std::min<Version>(newest + 1 - std::min(next_.version, newest + 1), entries.size());
  return unsent_bytes() + versions * kSections.size() * kFrameHeadingBytes;
}

void ReportSender::write_rows(wire::ReportFrame frame, ByteView record, Draft& draft) {
  frame.rows = {static_cast<std::uint32_t>(std::exchange(frame.bytes, {}).size()),
                wire::number_of(maker_.next_id(wire::Traffic::kReport))};
  Bytes digests;
  for (std::size_t place = 0; place < frame.row_count(); ++place) {
    const ByteView row = record.subspan(frame.row(place).at, frame.row(place).size);
    Writer(digests).raw(wire::short_digest_of(row));
    draft.rows.push_back(maker_.wrap_next(wire::Traffic::kReport, row));
  }
  frame.rows.digests = digests;
  wire::write_frame(draft.payload, frame);
  draft.bytes_in_rows += frame.rows.bytes;
  draft.row_counts[frame.section] += frame.row_count();
}

void ReportSender::write_reports(const ReportPace& pace, Draft& draft) {
  const std::size_t capacity = pace.capacity;
  const std::size_t row_bytes = journal_.stream().row_bytes;
  const std::size_t block_bytes = std::min(unsent_bytes(), capacity);
  // Rows open a short gap more often than a block does, which is no gain while the next sums could replace it
  // all.
  const double repair =
      pace.repair[kFirstSection].bytes_per_second + pace.repair[kOtherSection].bytes_per_second;
  const bool is_large = block_bytes > kMostRowsInBlock * row_bytes &&
                        static_cast<double>(block_bytes) > repair * seconds(pace.interval);
  for (bool first = true; const ReportJournal::Entry* entry = journal_.from(next_.version); first = false) {
    if (entry->version != next_.version) {
      next_ = {entry->version};
      sealed_of_next_ = 0;
    }
    const Bytes& record = entry->records[next_.section];
    // A report ends as it began, since only the parts in blocks are always cut alike.
    if (next_.at == 0)
      next_.in_rows = is_large && next_.version > replayed_through_ &&
                      pace.repair[next_.section].window_bytes >= kLeastBlocksInWindow * block_bytes &&
                      static_cast<double>(record.size()) > kSmallSection * static_cast<double>(row_bytes);
    const std::size_t taken = draft.payload.size() + draft.bytes_in_rows;
    const std::size_t most = next_.in_rows ? std::clamp(capacity - std::min(capacity, taken), row_bytes,
                                                        (wire::kMostRowsInPart - 1) * row_bytes)
                                           : kPartBytes;
    const ByteView part = ByteView(record).subspan(next_.at, std::min(most, record.size() - next_.at));
    if (!first && taken + part.size() > capacity) return;
    const auto offset = static_cast<wire::StreamOffset>(journal_.offset(*entry, next_.section));
    const wire::ReportFrame frame{journal_.stream(),
                                  next_.section,
                                  next_.version,
                                  offset,
                                  static_cast<std::uint32_t>(record.size()),
                                  static_cast<std::uint32_t>(next_.at),
                                  part};
    next_.in_rows ? write_rows(frame, record, draft) : wire::write_frame(draft.payload, frame);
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

std::vector<Bytes> ReportSender::write_sums(bool recent, const BySection<std::size_t>& counts, Draft& draft) {
  const wire::Traffic traffic = recent ? wire::Traffic::kReport : wire::Traffic::kRepair;
  wire::RepairFrame frame{.stream = journal_.stream(),
                          .first_number = wire::number_of(maker_.next_id(traffic)),
                          .recent = recent};
  std::vector<Bytes> datagrams;
  for (const Section section : kSections) {
    RepairSource& source = repair_[section];
    frame.windows[section] = recent ? source.recent_window(draft.recent_from[section]) : source.window();
    for (std::size_t made = 0; made < counts[section]; ++made) {
      const std::uint8_t row_class = recent ? 0 : source.next_class();
      const Bytes row = source.sum({frame.windows[section], row_class, maker_.next_id(traffic)});
      frame.packets.push_back({section, row_class, wire::short_digest_of(row)});
      datagrams.push_back(maker_.wrap_next(traffic, row));
    }
  }
  wire::write_frame(draft.payload, frame);
  return datagrams;
}

void ReportSender::write_repair(Instant now, const ReportPace& pace, Draft& draft) {
  BySection<std::size_t> recent{};
  BySection<std::size_t> due{};
  for (const Section section : kSections) {
    recent[section] = maker_.recent_sums(draft.row_counts[section]);
    const wire::StreamOffset kept_from = draft.row_counts[section] > 0 ? block_starts_[section] : UINT64_MAX;
    due[section] =
        std::min(repair_[section].advance(pace.repair[section], now, kept_from), kMostRepairPacketsInBlock);
  }
  if (!draft.rows.empty()) draft.recent_sums = write_sums(true, recent, draft);
  draft.repair = write_sums(false, due, draft);
}

void ReportSender::queue(std::span<Bytes> datagrams, bool repair, Instant from, Duration span) {
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    queued_bytes_ += datagrams[index].size();
    queued_.emplace(from + span * index / datagrams.size(), Packet{std::move(datagrams[index]), repair});
  }
}

void ReportSender::seal_block(Instant now, const ReportPace& pace, const BeaconWriter& beacon) {
  Draft draft{.recent_from = std::exchange(block_starts_, stream_ends())};
  const bool with_certificate = beacon(draft.payload, sent_);
  before_block_ = next_.version - 1;
  const std::size_t waiting = unsent_bytes();
  write_reports(pace, draft);
  const std::size_t reports = waiting - unsent_bytes();
  write_repair(now, pace, draft);
  const bool chained = now - std::exchange(sealed_, now) < kLongestChainedInterval;
  auto [block, data_packets] =
      draft.rows.empty() ? maker_.seal(wire::Traffic::kReport, draft.payload, with_certificate, chained)
                         : maker_.seal_before_rows(draft.payload, with_certificate);
  std::size_t air = 0;
  for (const auto* datagrams : {&block, &draft.rows, &draft.recent_sums}) {
    for (const Bytes& datagram : *datagrams) air += wire::air_bytes(datagram);
  }
  const Duration hold =
      std::min(from_seconds(static_cast<double>(air - reports) / pace.overhead_rate), kLongestHold);
  hold_until_ = data_packets + draft.rows.size() < kPacketsOfAnEfficientBlock ? now + hold : now;

  const auto share = [&](double part) { return from_seconds(seconds(pace.interval) * part); };
  if (draft.rows.empty()) {
    queue(std::span(block).first(data_packets), false, now, {});
    queue(std::span(block).subspan(data_packets), false, now + share(kParityDelay), share(kParitySpan));
  } else {
    // Rows are of no use without their block, so most of its parity goes first. The rest outlasts a short
    // burst.
    const std::size_t ahead = std::min(data_packets + 1, block.size());
    queue(std::span(block).first(ahead), false, now, {});
    queue(draft.rows, false, now, {});
    queue(std::span(block).subspan(ahead), false, now, {});
    queue(draft.recent_sums, false, now, {});
  }
  queue(draft.repair, true, now + share(kParityDelay), share(kRepairSpan));
}

std::optional<ReportSender::Packet> ReportSender::take_packet(Instant now, const ReportPace& pace,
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
