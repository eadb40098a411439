// Cuts from a ring's older reports the edits whose pages have since aired again, or been recoded or evicted.
#pragma once

#include "terminal/cache/page_cache.h"

namespace kestrel::core {

/// Pages air in the order of their ids, and a report's chunks lie in that order too. So a report loses its
/// chunks evenly over a turn, and is cut several times. The work is bounded by the reports that arrive.
class RingCutter {
 public:
  /// Both must outlive it.
  RingCutter(ReportRing& ring, const PageCache& pages) : ring_(ring), pages_(pages) {}

  /// Cuts the reports up to `through` that are due, as far as the budget goes. Throws FormatError.
  /// If `seldom`, it frees a little less for much less work.
  void cut_some(Version through, bool seldom = false);
  /// Call in its place while memory is ample, so that no budget is saved up.
  void rest() { paid_for_ = ring_.received_bytes(); }
  /// Whether the reports have lately had so few chunks that cuts free little.
  [[nodiscard]] bool is_futile() const { return chunks_in_report_ < kFewestChunks; }

 private:
  static constexpr double kFewestChunks = 2;

  void cut_if_due(Version version, std::size_t due_bytes);

  ReportRing& ring_;
  const PageCache& pages_;
  std::uint64_t paid_for_ = 0;               ///< The ring's received bytes when the budget was last renewed.
  std::int64_t budget_ = 0;                  ///< In bytes of reports. A large one leaves a debt.
  double chunks_in_report_ = kFewestChunks;  ///< A running mean.
  Version swept_ = 0;                        ///< The last that was looked at for a further cut.
};

}  // namespace kestrel::core
