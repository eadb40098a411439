#include "server/broadcast/disk_cursor.h"

#include <algorithm>

namespace kestrel::broadcast {
namespace {

constexpr Duration kMarkInterval = std::chrono::milliseconds(25);

}  // namespace

void DiskCursor::start(PageNumber page, Duration period, Instant now, Duration on_air) {
  place_ = {0, page};
  inherited_ = period;
  trail_ = {{place_, now, on_air}};
}

void DiskCursor::advance(PageNumber page_count, Instant now, Duration on_air) {
  const Place aired = place_;
  place_ = place_.page + 1 < page_count ? Place{place_.turn, place_.page + 1} : Place{place_.turn + 1, 0};
  if (now - trail_.back().at >= kMarkInterval) trail_.push_back({aired, now, on_air});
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

Duration DiskCursor::period(PageNumber page_count, Duration expected, Duration on_air) const {
  if (const Mark* aired = last_airing()) return on_air - aired->on_air;
  // The traffic of the moment may be a burst, and the last sender's link may have been slower.
  if (inherited_ > Duration::zero()) expected = std::min(expected, inherited_);
  const Mark& first = trail_.front();
  const double turned = static_cast<double>(place_.turn - first.place.turn) +
                        (static_cast<double>(place_.page) - first.place.page) / std::max(page_count, 1U);
  return on_air - first.on_air + from_seconds(seconds(expected) * std::max(1 - turned, 0.0));
}

}  // namespace kestrel::broadcast
