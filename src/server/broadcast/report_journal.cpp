#include "server/broadcast/report_journal.h"

#include <algorithm>

#include "base/record/limits.h"
#include "format/repair/stream_record.h"

namespace kestrel::broadcast {
namespace {

bool is_part_of(ByteView record, const wire::ReportFrame& frame) {
  if (record.size() != frame.size) return false;
  for (std::size_t place = 0; place < frame.row_count(); ++place) {
    const auto [at, size] = frame.row(place);
    if (wire::short_digest_of(record.subspan(at, size)) != frame.digest(place)) return false;
  }
  return std::ranges::equal(frame.bytes, record.subspan(frame.at, frame.bytes.size()));
}

}  // namespace

BySection<std::size_t> ReportJournal::add(Version version, const BySection<Bytes>& bodies, Instant now,
                                          std::size_t logged) {
  Entry& entry = entries_.emplace_back(
      Entry{.version = version, .committed = now, .starts = ends_, .logged_before = logged_});
  logged_ += logged;
  BySection<std::size_t> sizes{};
  for (const Section section : kSections) {
    entry.records[section] = repair::make_record(version, bodies[section]);
    sizes[section] = entry.records[section].size();
    ends_[section] += std::ssize(entry.records[section]);
  }
  // Kept by amount too, because a long outage must not empty what a takeover has to replay.
  while (now - entries_.front().committed > kOnAirDeadline &&
         (entries_.size() > kReplayableVersions || bytes_from(0) > kReplayableBytes)) {
    entries_.pop_front();
  }
  return sizes;
}

void ReportJournal::forget_before(Version first, std::size_t spared, Instant now) {
  while (entries_.size() > 1 && entries_.front().version < first &&
         now - entries_.front().committed > kOnAirDeadline && bytes_from(entries_[1].version) > spared)
    entries_.pop_front();
}

std::uint64_t ReportJournal::logged_from(Version version) const {
  const Entry* entry = from(version);
  return entry != nullptr ? logged_ - entry->logged_before : 0;
}

const ReportJournal::Entry* ReportJournal::from(Version version) const {
  // The sender asks for each packet, and nearly always for a report that has yet to come.
  if (entries_.empty() || version > entries_.back().version) return nullptr;
  // Its versions follow each other, unless it has been given a gap.
  const Version back = entries_.back().version - version;
  if (back < entries_.size() && entries_[entries_.size() - 1 - back].version == version)
    return &entries_[entries_.size() - 1 - back];
  return &*std::ranges::lower_bound(entries_, version, {}, &Entry::version);
}

std::size_t ReportJournal::bytes_from(Version version) const {
  const Entry* entry = from(version);
  std::int64_t bytes = 0;
  for (const Section section : kSections)
    bytes += entry != nullptr ? ends_[section] - entry->starts[section] : 0;
  return static_cast<std::size_t>(bytes);
}

void ReportJournal::overheard(const wire::ReportFrame& frame, Epoch epoch) {
  const Entry* entry = from(frame.version);
  if (epoch < epoch_ || entry == nullptr || entry->version != frame.version) return;
  epoch_ = epoch;
  if (std::exchange(stream_, frame.stream) != frame.stream) placed_ = {};
  const Bytes& record = entry->records[frame.section];
  origins_[frame.section] = entry->starts[frame.section] - static_cast<std::int64_t>(frame.offset);
  placed_[frame.section] = is_part_of(record, frame);
}

void ReportJournal::choose_streams(Epoch epoch, Version first, std::size_t most_row_bytes) {
  epoch_ = epoch;
  const Entry* entry = from(first);
  const BySection<std::int64_t>& starts = entry != nullptr ? entry->starts : ends_;
  const auto goes_on = [&](Section section) {
    return placed_[section] && starts[section] >= origins_[section];
  };
  if (stream_ && stream_->row_bytes <= most_row_bytes && std::ranges::all_of(kSections, goes_on)) return;
  stream_ = {epoch, ++streams_started_, static_cast<std::uint16_t>(most_row_bytes)};
  origins_ = starts;
  placed_.fill(true);
}

}  // namespace kestrel::broadcast
