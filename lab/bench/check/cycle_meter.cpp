#include "lab/bench/check/cycle_meter.h"

#include <algorithm>

namespace kestrel::lab::check {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSamplingPeriod = 20s;
constexpr Duration kShortestCycle = 5s;
constexpr Duration kOldestSnapshot = 160s;
/// A longer silence is an outage.
constexpr Duration kLongestLull = 500ms;
/// What a beacon says stands until the next one has come.
constexpr Duration kBeaconLife = 3s;

}  // namespace

CycleMeter::Group& CycleMeter::group(std::size_t number) {
  if (number >= groups_.size()) groups_.resize(number + 1);
  return groups_[number];
}

void CycleMeter::on_air(recording::Time at, std::uint32_t epoch) {
  epoch_ = epoch;
  if (!is_deposed() && terms_.insert_or_assign(epoch, at).second) rows_interrupted();
  packet_aired(at);
}

void CycleMeter::packet_aired(recording::Time at) {
  if (at <= last_heard_) return;
  if (!last_heard_ || at - *last_heard_ > kLongestLull) resumed_[at] = now_;
  last_heard_ = at;
  now_ = air_time(at);
}

CycleMeter::AirTime CycleMeter::air_time(recording::Time at) const {
  const auto next = resumed_.upper_bound(at);
  if (next == resumed_.begin()) return {};
  const AirTime reading = std::prev(next)->second + (at - std::prev(next)->first);
  return next == resumed_.end() ? reading : std::min(reading, next->second);
}

void CycleMeter::aired(const recording::PageAired& frame, recording::Time at) {
  live_groups_.reset(frame.group);
  if (closed_.contains(frame.page)) return;
  if (frame.has_range) retire_pages_within(frame);
  Group& counted = group(frame.group);
  if (!counted.first_frame) counted.first_frame = air_time(at);
  counted.record_aired.clear();
  std::vector<Airings>& page = pages_[frame.page];
  page.resize(groups_.size());
  Airings& airings = page[frame.group];
  for (std::uint32_t slot = frame.first_slot; slot <= frame.last_slot; ++slot) airings.slots.set(slot);
  if (!airings.slots.all()) return;
  airings.slots.reset();
  const AirTime now = air_time(at);
  const std::optional<AirTime> before = std::exchange(airings.last, now);
  if (at >= start_ && airings.count++ > 0)
    counted.longest_for_a_page = std::max(counted.longest_for_a_page, now - before.value());
  counted.last_page = now;
  note_turn(std::max(before ? *before : first_wait_began(frame.group), counted.all_aired_since), now);
  counted.first_airings += before ? 0 : 1;
  last_keys_aired_ = last_keys_aired_ || (frame.has_range && frame.upper.empty());
  counted.has_turned = counted.has_turned || (last_keys_aired_ && counted.first_airings >= pages_.size());
}

CycleMeter::AirTime CycleMeter::first_wait_began(std::size_t group) const {
  if (groups_[group].by_record) return {};
  if (!groups_[group].has_turned) return groups_[group].first_frame.value();
  return oldest_airing(group).value_or(now_);
}

void CycleMeter::note_turn(AirTime began, AirTime ended) {
  AirTime& earliest = turns_.try_emplace(ended, began).first->second;
  earliest = std::min(earliest, began);
}

void CycleMeter::aired(const recording::RowsAired& frame, recording::Time at) {
  // Records that have spilled from the live code air several times in each of its turns.
  if (!live_groups_.test(frame.group)) note_rows(frame, at);
}

void CycleMeter::aired(const recording::SymbolAired& frame, recording::Time at) {
  for (std::uint32_t number = 0; number < live_groups_.size(); ++number) {
    if (live_groups_[number]) note_rows({number, {frame.table + frame.index}}, at);
  }
}

void CycleMeter::note_rows(const recording::RowsAired& frame, recording::Time at) {
  if (frame.ids.empty() || is_deposed()) return;
  Group& rows = group(frame.group);
  const AirTime now = air_time(at);
  const AirTime start = air_time(start_);
  rows.by_record = rows.by_record || at >= start_;
  AirTime all_aired_since = rows.all_aired_since;
  for (const std::uint32_t id : frame.ids) {
    const auto [aired, is_new] = rows.record_aired.try_emplace(id);
    const AirTime before = std::exchange(aired->second, now);
    if (!is_new) all_aired_since = std::max(all_aired_since, before);
    if (is_new || before < start) continue;
    Duration& soonest =
        rows.soonest_by_period.try_emplace((now - start) / kSamplingPeriod, now - before).first->second;
    soonest = std::min(soonest, now - before);
  }
  if (all_aired_since == rows.all_aired_since) return;
  const bool pages_matter = rows.last_page >= rows.all_aired_since;
  note_turn(pages_matter ? oldest_airing(frame.group).value_or(now) : rows.all_aired_since, now);
  rows.all_aired_since = all_aired_since;
}

void CycleMeter::reported(std::uint64_t version) {
  if (version < std::exchange(last_report_, version)) rows_interrupted();
}

void CycleMeter::rows_interrupted() {
  for (Group& rows : groups_) rows.record_aired.clear();
}

void CycleMeter::has_groups(std::size_t count, recording::Time at) {
  if (count <= groups_.size()) return;
  groups_.resize(count, {.has_turned = true});
  for (auto& [number, page] : pages_) page.resize(count, {.last = air_time(at)});
}

void CycleMeter::opened(std::uint32_t page, recording::Time at) {
  closed(page, at);
  closed_.erase(page);
  pages_[page].assign(groups_.size(), {.last = air_time(at)});
}

void CycleMeter::closed(std::uint32_t page, recording::Time at) {
  const auto found = pages_.find(page);
  for (std::size_t index = 0; found != pages_.end() && index < found->second.size(); ++index) {
    if (const std::optional<AirTime> last = found->second[index].last)
      note_turn(std::max(*last, groups_[index].all_aired_since), air_time(at));
  }
  pages_.erase(page);
  closed_.insert(page);
  if (const auto bounds = bounds_of_.extract(page)) page_from_.erase(bounds.mapped().first);
}

// A sender that wakes beside its successor speaks of its own time, and terminals keep to the newer beacon.
void CycleMeter::announced(Duration cycle, recording::Time at) {
  announcements_.push_back({is_deposed() ? terms_.lower_bound(epoch_)->second : at, cycle});
}

std::optional<CycleMeter::AirTime> CycleMeter::oldest_airing(std::size_t group) const {
  if (groups_[group].by_record && !groups_[group].has_turned) return groups_[group].all_aired_since;
  std::optional<AirTime> oldest;
  for (const auto& [number, page] : pages_) {
    if (group >= page.size()) continue;
    if (const std::optional<AirTime> last = page[group].last)
      oldest = std::min(*last, oldest.value_or(*last));
  }
  return oldest ? std::optional(std::max(*oldest, groups_[group].all_aired_since)) : std::nullopt;
}

CycleMeter::AirTime CycleMeter::oldest_airing() const {
  std::optional<AirTime> oldest;
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    if (const std::optional<AirTime> last = oldest_airing(index))
      oldest = std::min(*last, oldest.value_or(*last));
  }
  return oldest.value_or(AirTime());
}

Duration CycleMeter::real_cycle(AirTime from, AirTime to, AirTime oldest) const {
  Duration cycle = kShortestCycle;
  const auto count = [&](AirTime began, AirTime ended) {
    if (began <= to && ended >= from) cycle = std::max(cycle, ended - began);
  };
  count(oldest, now_);
  for (auto turn = turns_.lower_bound(from); turn != turns_.end(); ++turn) count(turn->second, turn->first);
  return cycle;
}

Duration CycleMeter::cycle_during(recording::Time from, recording::Time to) const {
  return real_cycle(air_time(from) - kBeaconLife, air_time(to), oldest_airing());
}

// Not every item has begun a turn until one cycle has aired. So early in the air, a claim that the cycle has
// some length is held against all the turns that begin within that length.
Duration CycleMeter::oldest_allowed(recording::Time committed, recording::Time answered) const {
  const Duration claimed = (answered - committed) / 2;
  if (claimed <= kShortestCycle) return 2 * kShortestCycle;
  const AirTime oldest = oldest_airing();
  if (air_time(answered) < claimed && oldest <= claimed) return kOldestSnapshot;
  const Duration cycle =
      real_cycle(air_time(committed) - kBeaconLife, std::max(air_time(answered), claimed), oldest);
  return std::min(2 * cycle, kOldestSnapshot);
}

CycleMeter::Announcement CycleMeter::worst_announcement() const {
  const AirTime oldest = oldest_airing();
  Announcement worst;
  for (Announcement next : announcements_) {
    const AirTime to = std::max(air_time(next.at), next.cycle);
    if (to >= oldest) continue;
    next.real = real_cycle(air_time(next.at) - kBeaconLife, to, oldest);
    if (next.excess() > worst.excess()) worst = next;
  }
  return worst;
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
      longest = std::max(longest, page[0].last.value() - page[index].last.value());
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

// A page whose keys other pages have all taken over was closed, and its number may come back much later. One
// that has lost only its lower keys to a split is still waiting for its turn.
void CycleMeter::retire_pages_within(const recording::PageAired& frame) {
  if (const auto known = bounds_of_.find(frame.page); known != bounds_of_.end())
    page_from_.erase(known->second.first);
  bounds_of_[frame.page] = {frame.lower, frame.upper};
  auto covered = page_from_.lower_bound(frame.lower);
  while (covered != page_from_.end() && (frame.upper.empty() || covered->first < frame.upper)) {
    const std::uint32_t page = covered->second;
    covered = page_from_.erase(covered);
    auto& [lower, upper] = bounds_of_.at(page);
    const bool keeps_some = !frame.upper.empty() && (upper.empty() || upper > frame.upper);
    if (keeps_some && page_from_.try_emplace(frame.upper, page).second) {
      lower = frame.upper;
      break;
    }
    pages_.erase(page);
    bounds_of_.erase(page);
  }
  page_from_[frame.lower] = frame.page;
}

}  // namespace kestrel::lab::check
