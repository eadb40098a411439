// A disk's place in its turn.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::broadcast {

/// Visits runs of neighbouring pages in bit-reversed order. So a page keeps its place in the turn however
/// many pages come and go, and every stretch of the turn samples the whole market, which keeps the byte rate
/// even. Within a run, a terminal touches its memory in sequence. No run is more than 1/128 of a larger
/// market.
class Turn {
 public:
  /// The next page number, which may be past the last page, and the share of the turn that it takes.
  std::pair<PageNumber, double> step(PageNumber page_count) {
    const auto [page, share] = advance(place_, page_count);
    if (lead_ <= share) front_ = place_;
    lead_ = std::max(0.0, lead_ - share);
    return {page, share};
  }

  /// Names each page once before its step, keeping between `share` of a turn and twice that ahead.
  std::vector<PageNumber> look_ahead(PageNumber page_count, double share) {
    const double wanted = std::min(share, 0.25);
    std::vector<PageNumber> pages;
    if (lead_ >= wanted) return pages;
    for (Place next = front_;; front_ = next) {
      const auto [page, taken] = advance(next, page_count);
      if (lead_ + taken > 2 * wanted) return pages;
      lead_ += taken;
      pages.push_back(page);
    }
  }

  void go_back(double share) {
    move_to({place_.phase - static_cast<std::uint32_t>(std::min(share, 0.5) * kWholeTurn), 0});
  }
  void resume_after(PageNumber page) { move_to({reversed(run_of(page)), page + 1 - first_of(run_of(page))}); }

 private:
  struct Place {
    std::uint32_t phase = UINT32_MAX;
    PageNumber done = UINT32_MAX;  ///< How many of that run's pages have had their step.
  };

  static constexpr std::uint64_t kWholeTurn = std::uint64_t{1} << 32U;
  /// Runs double in length each time that the page number does, up to 64 pages.
  static constexpr std::uint32_t kRunsInABand = 128;
  static constexpr std::uint32_t kMostDoublings = 6;

  static std::uint32_t run_of(PageNumber page) {
    const auto band = std::min<std::uint32_t>(std::bit_width(page / (2 * kRunsInABand)), kMostDoublings);
    return band * kRunsInABand + (page >> band);
  }
  static PageNumber first_of(std::uint32_t run) {
    const std::uint32_t band = std::clamp(run / kRunsInABand, 1U, kMostDoublings + 1) - 1;
    return (run - band * kRunsInABand) << band;
  }

  static std::pair<PageNumber, double> advance(Place& place, PageNumber page_count) {
    const std::uint64_t steps =
        std::bit_ceil(run_of(std::max<PageNumber>(page_count, 1) - 1) + std::uint64_t{1});
    const std::uint64_t stride = kWholeTurn / steps;
    const auto length = [](std::uint32_t run) { return first_of(run + 1) - first_of(run); };
    if (place.phase % stride != 0 || place.done >= length(reversed(place.phase)))
      place = {static_cast<std::uint32_t>((place.phase / stride + 1) * stride), 0};
    const std::uint32_t run = reversed(place.phase);
    return {first_of(run) + place.done++, 1 / static_cast<double>(steps * length(run))};
  }

  static std::uint32_t reversed(std::uint32_t bits) {
    std::uint32_t result = 0;
    for (int bit = 0; bit < 32; ++bit, bits >>= 1U) result = result << 1U | (bits & 1U);
    return result;
  }

  void move_to(Place place) {
    place_ = front_ = place;
    lead_ = 0;
  }

  Place place_;
  Place front_;      ///< The last that look_ahead() has named.
  double lead_ = 0;  ///< How much of the turn lies between the two.
};

}  // namespace kestrel::broadcast
