#include "terminal/core/recent_reports.h"

#include "format/page_logs/cache_contract.h"

namespace kestrel::core {

void RecentReports::restart(Version version) {
  base_ = version;
  reports_.clear();
  range_changes_.clear();
}

void RecentReports::add(const Commit& commit, std::size_t bytes) {
  if (std::exchange(heard_page_, false)) lateness_ *= 0.996;
  reports_.push_back({commit.time, bytes_});
  bytes_ += bytes;
}

void RecentReports::expect(Version version) {
  heard_page_ = true;
  const Version latest = base_ + reports_.size();
  // Anything later than this is a replay, not a slow link.
  constexpr Version kMostLateness = 600;
  if (version < latest && latest - version <= kMostLateness)
    lateness_ = std::max(lateness_, static_cast<double>(latest - version));
}

std::size_t RecentReports::bytes_in(std::size_t count) const {
  if (count == 0) return 0;
  return (count < reports_.size() ? reports_[count].bytes_before : bytes_) - reports_.front().bytes_before;
}

std::optional<Version> RecentReports::trim(FeedTime time, std::size_t cache_bytes) {
  const auto expected = std::min(reports_.size(), static_cast<std::size_t>(1.2 * lateness_ + 2));
  const auto end = reports_.end() - static_cast<std::ptrdiff_t>(expected);
  auto spare = static_cast<std::size_t>(
      std::ranges::lower_bound(reports_.begin(), end, time, {}, &Report::time) - reports_.begin());
  const std::size_t all = bytes_in(reports_.size());
  const std::size_t most = most_recent_report_bytes(cache_bytes);
  if (all > most) {
    while (all - bytes_in(spare) > most - page_logs::settling_bytes(cache_bytes)) ++spare;
  } else if (spare == 0 || (reports_[spare - 1].time - reports_.front().time < page_logs::kSettlingInterval &&
                            bytes_in(spare) < page_logs::settling_bytes(cache_bytes))) {
    return std::nullopt;
  }
  reports_.erase(reports_.begin(), reports_.begin() + static_cast<std::ptrdiff_t>(spare));
  base_ += spare;
  while (!range_changes_.empty() && range_changes_.front().first <= base_) range_changes_.pop_front();
  return base_;
}

const RangeChange* RecentReports::range_change_after(Version version, PageNumber page) const {
  const auto found = std::find_if(range_changes_.rbegin(), range_changes_.rend(),
                                  [&](const auto& entry) { return entry.second.page == page; });
  return found != range_changes_.rend() && found->first > version ? &found->second : nullptr;
}

}  // namespace kestrel::core
