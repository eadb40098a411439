#include "tools/inspect/disk_timer.h"

namespace kestrel::inspect {

void Intervals::add(const Intervals& more) {
  count += more.count;
  total += more.total;
  longest = std::max(longest, more.longest);
}

void DiskTimer::Airings::add(Version at, std::size_t size, Instant arrival) {
  // Frames of one version are pieces of one airing.
  if (version && *version != at) intervals.add({1, arrival - last, arrival - last});
  version = at;
  last = arrival;
  bytes += size;
}

void DiskTimer::add(const wire::PageFrame& frame, std::size_t bytes, Instant arrival) {
  pages_[{frame.group, frame.page}].add(frame.version, bytes, arrival);
}

void DiskTimer::add(const wire::RowsFrame& frame, std::size_t bytes, Instant arrival) {
  if (frame.ids.empty() || frame.parts.empty()) return;
  if (frame.parts.front().group == kKeyGroup) {
    hot_bytes_ += bytes;
    for (const RecordId id : frame.ids) hot_records_[id].add(frame.version, 0, arrival);
    return;
  }
  for (const wire::RowsFrame::Part& part : frame.parts) {
    pages_[{part.group, page_of(frame.ids.front())}].add(frame.version, bytes / frame.parts.size(), arrival);
  }
}

DiskTiming DiskTimer::timing(const wire::DiskPlan& disk) const {
  DiskTiming timing;
  const auto count = [&](const Airings& airings) {
    ++timing.heard;
    timing.bytes += airings.bytes;
    timing.intervals.add(airings.intervals);
  };
  if (disk.kind == wire::DiskPlan::Kind::kHotRecords) {
    timing.bytes = hot_bytes_;
    for (const auto& [id, airings] : hot_records_) count(airings);
    return timing;
  }
  const std::pair end{disk.group, disk.end_page};
  for (auto page = pages_.lower_bound({disk.group, disk.first_page});
       page != pages_.end() && page->first < end; ++page) {
    count(page->second);
  }
  return timing;
}

Duration DiskTimer::longest_interval() const {
  Intervals all;
  for (const auto& [page, airings] : pages_) all.add(airings.intervals);
  return all.longest;
}

}  // namespace kestrel::inspect
