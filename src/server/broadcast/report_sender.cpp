#include "server/broadcast/report_sender.h"

namespace kestrel::broadcast {
namespace {

/// A record lies in its seal if it is less than the first of these shares of a row, and never if it is over
/// the second. Between them, the air decides.
constexpr double kSmallRecord = 0.25;
constexpr double kLargeRecord = 6;
/// Seals are of use only together, so a block has about this many at most.
constexpr std::size_t kMostSealsOfReports = 8;
/// Where a link's blocks have fewer rows than the first of these, a large report's have the second, since
/// their seals would take most of the air.
constexpr std::size_t kLeastEfficientRows = 7;
constexpr std::size_t kRowsOnSlowLink = 32;
/// About the most seals that the digests of a block's long sums fill.
constexpr std::size_t kMostSealsOfSums = 4;
/// The first spare of a seal goes after so many bytes of its rows, which wait for it in a terminal's memory.
constexpr std::size_t kBytesBeforeSpare = 24'000;
/// Terminals seldom take two blocks at once that are further apart, so a chain would only cost air.
constexpr Duration kLongestChainedInterval = std::chrono::milliseconds(100);
/// Most of the overhead of a larger block grows with its size, so sharing would delay reports and save
/// little.
constexpr std::size_t kPacketsOfAnEfficientBlock = 32;
/// Fewer are made before another thread would have woken. A long sum's rows have mostly left the caches.
constexpr std::size_t kShortSumsInTask = 12;
constexpr std::size_t kLongSumsInTask = 2;
/// Over a second's. A report that goes unheard for longer is known to need a replay by that alone.
constexpr std::size_t kMostBlockEnds = 1024;

// Shares of the interval between versions. The data leaves at once, for the sake of freshness. Spare seals
// are spread, so that one burst takes few of them, but end before the next report, which would show a gap.
constexpr double kSpareDelay = 0.12;
constexpr double kSpareSpan = 0.5;
constexpr double kRepairSpan = 0.7;

std::size_t air_of(std::span<const Bytes> datagrams) {
  std::size_t bytes = 0;
  for (const Bytes& datagram : datagrams) bytes += wire::air_bytes(datagram);
  return bytes;
}

}  // namespace

ReportSender::ReportSender(ReportJournal& journal, BlockMaker& maker, Version heard, Instant now)
    : journal_(journal), maker_(maker), next_{heard + 1} {
  journal.choose_streams(maker.epoch(), next_.version, maker.row_bytes());
  repair_.assign(kSections.size(), RepairSource(journal.stream().row_bytes, now));
}

// The journal of a fast feed holds hundreds of megabytes, so only what the windows will keep is copied.
void ReportSender::inherit_windows(Instant now, const ReportPace& pace) {
  const auto& entries = journal_.entries();
  const auto unheard = std::ranges::lower_bound(entries, next_.version, {}, &ReportJournal::Entry::version);
  for (const ReportJournal::Entry& entry : std::ranges::subrange(entries.begin(), unheard)) {
    for (const Section section : kSections) {
      const std::int64_t offset = journal_.offset(entry, section);
      const std::int64_t later =
          journal_.offset(*std::prev(unheard), section) - offset - std::ssize(entry.records[section]);
      const bool recent = now - entry.committed < kLongestRepairWindow;
      if (offset >= 0 && recent && std::cmp_less_equal(later, pace.repair[section].window_bytes))
        repair_[section].add(offset, entry.records[section], entry.committed);
    }
  }
  term_starts_ = block_starts_ = stream_ends();
}

BySection<wire::StreamOffset> ReportSender::stream_ends() const {
  return {repair_[kFirstSection].window().end, repair_[kOtherSection].window().end};
}

std::size_t ReportSender::unsent_bytes() const {
  return journal_.bytes_from(next_.version) - sealed_of_next_ + queued_bytes_;
}

std::size_t ReportSender::unsealed_versions() const {
  const auto& entries = journal_.entries();
  const Version newest = entries.empty() ? 0 : entries.back().version;
  return std::min<Version>(newest + 1 - std::min(next_.version, newest + 1), entries.size());
}

std::size_t ReportSender::backlog_bytes() const {
  return unsent_bytes() + unsealed_versions() * kSections.size() * kFrameHeadingBytes;
}

bool ReportSender::has_left_hole(Version heard, Version newest) const {
  const auto block = block_ends_.upper_bound(heard);
  return newest > (block != block_ends_.end() ? block->second : heard + 1);
}

bool ReportSender::nears_silence(Instant now) const {
  // A block's rows are news too.
  return queued_.empty() && last_row_counts_ == BySection<std::size_t>{} && now - sealed_ > kLongestHold;
}

void ReportSender::write_rows(wire::ReportFrame frame, ByteView record, Draft& draft) {
  frame.rows = {static_cast<std::uint32_t>(std::exchange(frame.bytes, {}).size()),
                maker_.next_id(wire::Flow::kReportRows).number};
  Bytes digests;
  for (std::size_t place = 0; place < frame.row_count(); ++place) {
    const ByteView row = record.subspan(frame.row(place).at, frame.row(place).size);
    Writer(digests).raw(wire::short_digest_of(row));
    draft.rows.push_back(maker_.wrap_next(wire::Flow::kReportRows, row));
  }
  frame.rows.digests = digests;
  wire::write_frame(draft.payload, frame);
  draft.row_counts[frame.section] += frame.row_count();
}

std::size_t ReportSender::next_part(std::size_t record_bytes, wire::StreamOffset offset,
                                    const ReportPace& pace, const Draft& draft) const {
  const std::size_t row_bytes = journal_.stream().row_bytes;
  const std::size_t rest = record_bytes - next_.at;
  const std::size_t room = pace.capacity - std::min(pace.capacity, draft.report_bytes);
  const bool is_first = draft.report_bytes == 0;
  if (!is_first && draft.payload.size() + (next_.in_rows ? 0 : rest) > kMostSealsOfReports * row_bytes)
    return 0;
  if (!next_.in_rows) return is_first || rest <= room ? rest : 0;
  const bool is_slow = pace.capacity < kLeastEfficientRows * row_bytes && is_first;
  const std::size_t rows = std::min(is_slow ? kRowsOnSlowLink : (room + row_bytes - 1) / row_bytes,
                                    kMostRowsInBlock - draft.rows.size());
  // A part ends where a row does, unless the record ends first.
  return rows == 0 ? 0 : std::min(rest, rows * row_bytes - (offset + next_.at) % row_bytes);
}

void ReportSender::write_reports(const ReportPace& pace, Draft& draft) {
  const std::size_t waiting = std::max<std::size_t>(unsent_bytes(), 1);
  const std::size_t bytes = std::min(waiting, pace.capacity);
  const bool suits_rows =
      maker_.suits_rows(bytes, (kSections.size() * unsealed_versions() * bytes + waiting - 1) / waiting);
  while (const ReportJournal::Entry* entry = journal_.from(next_.version)) {
    if (entry->version != next_.version) {
      next_ = {entry->version};
      sealed_of_next_ = 0;
    }
    const Bytes& record = entry->records[next_.section];
    const double rows = static_cast<double>(record.size()) / journal_.stream().row_bytes;
    next_.in_rows = next_.at > 0 || rows > (suits_rows ? kSmallRecord : kLargeRecord);
    const auto offset = static_cast<wire::StreamOffset>(journal_.offset(*entry, next_.section));
    const ByteView part = ByteView(record).subspan(next_.at, next_part(record.size(), offset, pace, draft));
    if (part.empty()) return;
    draft.report_bytes += part.size();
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

std::vector<Bytes> ReportSender::make_sums(const wire::RepairFrame& frame, wire::RepairFrame::Sums& sums,
                                           const BySection<std::size_t>& counts) {
  sums.first_number = maker_.next_id(sums.flow).number;
  std::vector<repair::RowSum> wanted;
  for (const Section section : kSections) {
    for (std::size_t made = 0; made < counts[section]; ++made) {
      const std::uint8_t row_class = sums.flow == wire::Flow::kLongSums ? repair_[section].next_class() : 0;
      wanted.push_back({frame.window_of(sums, section), row_class, maker_.take_id(sums.flow)});
      sums.packets.push_back({section, row_class});
    }
  }
  std::vector<Bytes> datagrams(wanted.size());
  const std::size_t tasks =
      wanted.size() / (sums.flow == wire::Flow::kLongSums ? kLongSumsInTask : kShortSumsInTask) + 1;
  maker_.share_work(tasks, [&](std::size_t task) {
    for (std::size_t at = task; at < wanted.size(); at += tasks) {
      const Bytes row = repair_[sums.packets[at].section].sum(wanted[at]);
      sums.packets[at].digest = wire::short_digest_of(row);
      datagrams[at] = maker_.wrap(wanted[at].packet, row);
    }
  });
  return datagrams;
}

void ReportSender::write_repair(Instant now, const ReportPace& pace, Draft& draft) {
  wire::RepairFrame frame{.stream = journal_.stream()};
  const std::size_t most_long =
      kMostSealsOfSums * maker_.row_bytes() / sizeof(wire::ShortDigest) / kSections.size();
  BySection<std::size_t> short_sums{};
  BySection<std::size_t> long_sums{};
  for (const Section section : kSections) {
    RepairSource& source = repair_[section];
    const std::size_t rows = draft.row_counts[section];
    // The last rows of all get one more sum, as if others had followed them.
    const bool follows_rows = std::exchange(last_row_counts_[section], rows) > 0;
    const std::size_t usual =
        maker_.short_sums(rows == 0 && follows_rows ? 1 : rows, next_.section == section && next_.at > 0);
    short_sums[section] = source.short_sums(pace.repair[section], rows, usual);
    long_sums[section] =
        source.advance(pace.repair[section], now, rows > 0 ? block_starts_[section] : UINT64_MAX, most_long);
    frame.windows[section] = source.window();
    // A monitor that needs a replay may lack all that came before it.
    frame.short_from[section] = std::max(source.short_from(draft.short_from[section]),
                                         term_starts_[section] / frame.stream.row_bytes);
  }
  draft.short_sums = make_sums(frame, frame.short_sums, short_sums);
  draft.long_sums = make_sums(frame, frame.long_sums, long_sums);
  wire::write_frame(draft.payload, frame);
}

void ReportSender::queue(std::span<Bytes> datagrams, bool repair, Instant from, Duration span) {
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    queued_bytes_ += datagrams[index].size();
    queued_.emplace(from + span * index / datagrams.size(), Packet{std::move(datagrams[index]), repair});
  }
}

// Terminals take only seals and rows for news, so few other packets may come together.
void ReportSender::queue_long_block(std::span<Bytes> seals, std::span<Bytes> spares, Draft& draft,
                                    Instant now) {
  queue(seals, false, now, {});
  for (std::size_t row = 0; row < draft.rows.size(); ++row) {
    const auto share_of = [&](std::span<Bytes> all) {
      const std::size_t first = all.size() * row / draft.rows.size();
      return all.subspan(first, all.size() * (row + 1) / draft.rows.size() - first);
    };
    queue(share_of(spares), false, now, {});
    queue(share_of(draft.long_sums), true, now, {});
    queue(share_of(draft.rows), false, now, {});
  }
  queue(draft.short_sums, false, now, {});
}

void ReportSender::seal_block(Instant now, const ReportPace& pace, const BeaconWriter& beacon) {
  if (!std::exchange(has_begun_, true)) inherit_windows(now, pace);
  Draft draft{.short_from = std::exchange(block_starts_, stream_ends())};
  const bool with_certificate = beacon(draft.payload, sent_);
  before_block_ = next_.version - 1;
  write_reports(pace, draft);
  block_ends_.try_emplace(next_.version - 1, next_.version - (sealed_of_next_ > 0 ? 0 : 1));
  if (block_ends_.size() > kMostBlockEnds) block_ends_.erase(block_ends_.begin());
  write_repair(now, pace, draft);
  const bool chained = now - std::exchange(sealed_, now) < kLongestChainedInterval;
  auto [seals, spares] = maker_.seal(draft.payload, with_certificate, chained, air_of(draft.rows));
  const std::size_t air = air_of(seals) + air_of(spares) + air_of(draft.rows) + air_of(draft.short_sums);
  const Duration hold = std::min(
      from_seconds(static_cast<double>(air - draft.report_bytes) / pace.overhead_rate), kLongestHold);
  hold_until_ = seals.size() + draft.rows.size() < kPacketsOfAnEfficientBlock ? now + hold : now;

  if (pace.capacity < kLeastEfficientRows * maker_.row_bytes() && draft.rows.size() > kLeastEfficientRows)
    return queue_long_block(seals, spares, draft, now);
  const std::size_t leading_rows = std::min(draft.rows.size(), kBytesBeforeSpare / maker_.row_bytes());
  const std::size_t early_spares = draft.rows.empty() ? 0 : (spares.size() + 1) / 2;
  for (const std::span datagrams :
       {std::span(seals), std::span(draft.rows).first(leading_rows), std::span(spares).first(early_spares),
        std::span(draft.rows).subspan(leading_rows), std::span(draft.short_sums)})
    queue(datagrams, false, now, {});
  const auto share = [&](double part) { return from_seconds(seconds(pace.interval) * part); };
  queue(std::span(spares).subspan(early_spares), false, now + share(kSpareDelay), share(kSpareSpan));
  queue(draft.long_sums, true, now + share(kSpareDelay), share(kRepairSpan));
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
