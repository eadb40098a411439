// Finds the longest time between two airings of any page, in any group.
#pragma once

#include <algorithm>
#include <map>

#include "lab/recording/events.h"

namespace kestrel::lab {

class CycleMeter {
 public:
  explicit CycleMeter(Time start) : start_(start) {}

  void aired(const PageAired& frame, Time at) {
    if (frame.has_range) retire_pages_within(frame);
    if (at < start_) return;
    groups_ = std::max<std::size_t>(groups_, frame.group + 1);
    std::vector<Airings>& groups = pages_[frame.page];
    groups.resize(groups_);
    Airings& airings = groups[frame.group];
    if (airings.count++ > 0) longest_ = std::max(longest_, at - airings.last);
    airings.last = at;
  }

  /// A group that has stopped airing counts for as long as its page's keys have gone on.
  [[nodiscard]] Duration longest() const {
    Duration longest = longest_;
    for (const auto& [page, groups] : pages_) {
      for (const Airings& airings : groups) {
        if (airings.count > 0 && groups[0].count > 0)
          longest = std::max(longest, groups[0].last - airings.last);
      }
    }
    return longest;
  }

  /// Whether nearly all aired twice. Pages that were opened or closed during the run may not have.
  [[nodiscard]] bool complete() const {
    std::size_t twice = 0;
    for (const auto& [page, groups] : pages_) {
      twice += std::ranges::count_if(groups, [](const Airings& airings) { return airings.count >= 2; });
    }
    return twice > 0 && twice * 100 >= pages_.size() * groups_ * 95;
  }

 private:
  struct Airings {
    std::uint32_t count = 0;
    Time last;
  };

  /// A page whose keys another page has taken over was closed, and its number may come back much later.
  void retire_pages_within(const PageAired& frame) {
    const auto [known, is_new] = lower_of_.try_emplace(frame.page, frame.lower);
    if (!is_new) page_from_.erase(std::exchange(known->second, frame.lower));
    auto covered = page_from_.lower_bound(frame.lower);
    while (covered != page_from_.end() && (frame.upper.empty() || covered->first < frame.upper)) {
      pages_.erase(covered->second);
      lower_of_.erase(covered->second);
      covered = page_from_.erase(covered);
    }
    page_from_[frame.lower] = frame.page;
  }

  Time start_;
  std::size_t groups_ = 1;
  std::map<std::uint32_t, std::vector<Airings>> pages_;
  std::map<std::uint32_t, std::string> lower_of_;
  std::map<std::string, std::uint32_t> page_from_;
  Duration longest_{};
};

}  // namespace kestrel::lab
