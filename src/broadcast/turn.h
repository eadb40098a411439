// A disk's place in its turn.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "record/basics.h"

namespace kestrel {

/// Visits pages in bit-reversed order. So a page keeps its place in the turn however many pages come and go,
/// and every stretch of the turn samples the whole market, which keeps the byte rate even.
class Turn {
 public:
  /// The next page number, which may be past the last page, and the share of the turn that it takes.
  std::pair<PageNumber, double> step(PageNumber page_count) {
    const std::uint64_t stride = stride_for(page_count);
    phase_ = after(phase_, stride);
    lead_ -= std::min(lead_, stride);
    return {reversed(phase_), static_cast<double>(stride) / kWholeTurn};
  }

  /// Names each page once before its step, keeping between `share` of a turn and twice that ahead.
  std::vector<PageNumber> look_ahead(PageNumber page_count, double share) {
    const std::uint64_t stride = stride_for(page_count);
    const auto wanted = static_cast<std::uint64_t>(std::min(share, 0.25) * kWholeTurn);
    std::vector<PageNumber> pages;
    if (lead_ >= wanted) return pages;
    for (; lead_ + stride <= 2 * wanted; lead_ += stride) {
      pages.push_back(reversed(after(static_cast<std::uint32_t>(phase_ + lead_), stride)));
    }
    return pages;
  }

  void go_back(double share) {
    phase_ -= static_cast<std::uint32_t>(std::min(share, 0.5) * kWholeTurn);
    lead_ = 0;
  }
  void resume_after(PageNumber page) {
    phase_ = reversed(page);
    lead_ = 0;
  }

 private:
  static constexpr std::uint64_t kWholeTurn = std::uint64_t{1} << 32U;
  static std::uint64_t stride_for(PageNumber page_count) {
    return kWholeTurn / std::bit_ceil(std::max<std::uint64_t>(page_count, 1));
  }
  static std::uint32_t after(std::uint32_t phase, std::uint64_t stride) {
    return static_cast<std::uint32_t>((phase / stride + 1) * stride);
  }
  static std::uint32_t reversed(std::uint32_t bits) {
    std::uint32_t result = 0;
    for (int bit = 0; bit < 32; ++bit, bits >>= 1U) result = result << 1U | (bits & 1U);
    return result;
  }

  std::uint32_t phase_ = UINT32_MAX;
  std::uint64_t lead_ = 0;  ///< How much of the turn look_ahead() has named beyond `phase_`.
};

}  // namespace kestrel
