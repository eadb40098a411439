#include "server/broadcast/disk_cursor.h"

#include <algorithm>

namespace kestrel::broadcast {
namespace {

constexpr Duration kMarkInterval = std::chrono::milliseconds(25);

}  // namespace

void DiskCursor::start(PageNumber page, Instant now) {
  place_ = {0, page};
  trail_ = {{place_, now}};
}

void DiskCursor::advance(PageNumber page_count, Instant now) {
  const Place aired = place_;
  place_ = place_.page + 1 < page_count ? Place{place_.turn, place_.page + 1} : Place{place_.turn + 1, 0};
  if (now - trail_.back().at >= kMarkInterval) trail_.push_back({aired, now});
  while (trail_.size() > 1 && trail_[1].place <= Place{place_.turn - 2, place_.page}) trail_.pop_front();
}

std::deque<DiskCursor::Mark>::const_iterator DiskCursor::mark_at(Instant time) const {
  return std::prev(std::ranges::upper_bound(std::next(trail_.begin()), trail_.end(), time, {}, &Mark::at));
}

void DiskCursor::retract(Instant time) {
  trail_.erase(std::next(mark_at(time)), trail_.end());
  place_ = trail_.back().place;
}

const DiskCursor::Mark* DiskCursor::last_airing() const {
  const auto later = std::ranges::upper_bound(trail_, Place{place_.turn - 1, place_.page}, {}, &Mark::place);
  return later == trail_.begin() ? nullptr : &*std::prev(later);
}

bool DiskCursor::has_aired_within(Duration span, Instant now) const {
  const Mark* aired = last_airing();
  return aired != nullptr && now - aired->at < span;
}

}  // namespace kestrel::broadcast
