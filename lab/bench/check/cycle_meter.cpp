#include "lab/bench/check/cycle_meter.h"

#include <algorithm>

namespace kestrel::lab::check {
namespace {

constexpr Duration kSamplingPeriod = std::chrono::seconds(20);

}  // namespace

CycleMeter::Group& CycleMeter::group(std::size_t number) {
  if (number >= groups_.size()) groups_.resize(number + 1);
  return groups_[number];
}

void CycleMeter::aired(const recording::PageAired& frame, recording::Time at) {
  if (frame.has_range) retire_pages_within(frame);
  if (at < start_) return;
  Duration& longest = group(frame.group).longest_for_a_page;
  std::vector<Airings>& page = pages_[frame.page];
  page.resize(groups_.size());
  Airings& airings = page[frame.group];
  for (std::uint32_t slot = frame.first_slot; slot <= frame.last_slot; ++slot) airings.slots.set(slot);
  if (!airings.slots.all()) return;
  airings.slots.reset();
  if (airings.count++ > 0) longest = std::max(longest, at - airings.last);
  airings.last = at;
}

void CycleMeter::aired(const recording::RowsAired& frame, recording::Time at) {
  if (frame.ids.empty() || at < start_) return;
  Group& rows = group(frame.group);
  rows.by_record = true;
  for (const std::uint32_t id : frame.ids) {
    const recording::Time before = std::exchange(rows.record_aired[id], at);
    if (before == recording::Time()) continue;
    Duration& soonest =
        rows.soonest_by_period.try_emplace((at - start_) / kSamplingPeriod, at - before).first->second;
    soonest = std::min(soonest, at - before);
  }
}

// A group that has stopped airing counts for as long as its page's keys have gone on.
Duration CycleMeter::longest() const {
  Duration longest{};
  for (const Group& counted : groups_) {
    if (!counted.by_record) longest = std::max(longest, counted.longest_for_a_page);
    for (const auto& [period, soonest] : counted.soonest_by_period) longest = std::max(longest, soonest);
  }
  for (const auto& [number, page] : pages_) {
    for (std::size_t index = 0; index < page.size(); ++index) {
      if (groups_[index].by_record || page[index].count == 0 || page[0].count == 0) continue;
      longest = std::max(longest, page[0].last - page[index].last);
    }
  }
  return longest;
}

bool CycleMeter::complete() const {
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    const std::size_t twice = std::ranges::count_if(pages_, [index](const auto& entry) {
      return index < entry.second.size() && entry.second[index].count >= 2;
    });
    if (groups_[index].by_record ? groups_[index].soonest_by_period.empty()
                                 : twice * 100 < pages_.size() * 95) {
      return false;
    }
  }
  return !pages_.empty();
}

// A page whose keys another page has taken over was closed, and its number may come back much later.
void CycleMeter::retire_pages_within(const recording::PageAired& frame) {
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

}  // namespace kestrel::lab::check
