// A disk's place in its turn.
#pragma once

#include <bit>

#include "record/basics.h"

namespace kestrel {

/// Visits pages in bit-reversed order. So a page keeps its place in the turn however many pages come and go,
/// and every stretch of the turn samples the whole market, which keeps the byte rate even.
class Turn {
 public:
  /// The next page number, which may be past the last page, and the share of the turn that it takes.
  std::pair<PageNumber, double> step(PageNumber page_count) {
    const std::uint64_t steps = std::bit_ceil(std::max<std::uint64_t>(page_count, 1));
    const std::uint64_t stride = (std::uint64_t{1} << 32U) / steps;
    phase_ = static_cast<std::uint32_t>((phase_ / stride + 1) * stride);
    return {reversed(phase_), 1.0 / static_cast<double>(steps)};
  }

  void resume_after(PageNumber page) { phase_ = reversed(page); }

 private:
  static std::uint32_t reversed(std::uint32_t bits) {
    std::uint32_t result = 0;
    for (int bit = 0; bit < 32; ++bit, bits >>= 1U) result = result << 1U | (bits & 1U);
    return result;
  }

  std::uint32_t phase_ = UINT32_MAX;
};

}  // namespace kestrel
