// Notes which of a disk's pages have been given out since some moment.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::broadcast {

/// It goes by the pages themselves and not by the time that a turn should take, so it errs only late.
class Sweep {
 public:
  /// Pages that open later hold only what reports have brought since.
  void begin(PageNumber page_count) {
    given_.assign(page_count, Instant::max());
    cut_.reset();
  }

  /// Call when a page is taken up, and when the last of it has been given out.
  void cut(PageNumber page) { cut_ = page; }
  void given(PageNumber page, Instant now) {
    if (cut_ == page && page < given_.size()) given_[page] = std::min(given_[page], now);
  }
  void retract_since(Instant time) {
    std::ranges::replace_if(
        given_, [&](Instant given) { return given >= time; }, Instant::max());
    cut_.reset();
  }

  /// Whether each page that is left was given out before `time`.
  [[nodiscard]] bool ended_before(Instant time, PageNumber page_count) const {
    const auto end = given_.begin() + std::min<std::ptrdiff_t>(page_count, std::ssize(given_));
    return std::all_of(given_.begin(), end, [&](Instant given) { return given < time; });
  }

 private:
  std::vector<Instant> given_;
  std::optional<PageNumber> cut_;
};

}  // namespace kestrel::broadcast
