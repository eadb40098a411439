// Where a disk is in its turn, and when it passed the places before.
#pragma once

#include <deque>

#include "base/record/basics.h"

namespace kestrel::broadcast {

/// A disk airs its pages in the order of their numbers.
class DiskCursor {
 public:
  void start(PageNumber page, Instant now);

  /// The page that is airing, or that airs next.
  [[nodiscard]] PageNumber page() const { return place_.page; }
  void advance(PageNumber page_count, Instant now);
  /// The first page that had not been given out by then.
  [[nodiscard]] PageNumber page_at(Instant time) const { return mark_at(time)->place.page; }
  /// Goes back to that page.
  void retract(Instant time);

  /// Whether the page last aired within this span.
  [[nodiscard]] bool has_aired_within(Duration span, Instant now) const;

 private:
  struct Place {
    std::int64_t turn = 0;
    PageNumber page = 0;
    auto operator<=>(const Place&) const = default;
  };
  struct Mark {
    Place place;
    Instant at;
  };

  [[nodiscard]] std::deque<Mark>::const_iterator mark_at(Instant time) const;
  /// Null in the first turn.
  [[nodiscard]] const Mark* last_airing() const;

  Place place_;
  std::deque<Mark> trail_{1};  ///< The places that it has reached in the last turn, and a little more.
};

}  // namespace kestrel::broadcast
