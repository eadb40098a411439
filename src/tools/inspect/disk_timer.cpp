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

void DiskTimer::add(const PageAired& page, std::size_t bytes, Instant arrival) {
  for (const std::uint8_t group : page.groups)
    pages_[{group, page.page}].add(page.version, bytes / page.groups.size(), arrival);
}

void DiskTimer::add(const HotRecordsAired& records, std::size_t bytes, Instant arrival) {
  hot_bytes_ += bytes;
  for (const RecordId id : records.ids) hot_records_[id].add(records.version, 0, arrival);
}

DiskTiming DiskTimer::timing(const AnnouncedDisk& disk) const {
  DiskTiming timing;
  const auto count = [&](const Airings& airings) {
    ++timing.heard;
    timing.bytes += airings.bytes;
    timing.intervals.add(airings.intervals);
  };
  if (disk.hot) {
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
