// Versions commit on demand, so their numbers are no clock. These relate the two where that is needed.
#pragma once

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel {
inline namespace record {

/// Versions never commit closer together than this.
inline constexpr Duration kLeastVersionGap = std::chrono::milliseconds(2);

constexpr Version most_versions_in(Duration span) { return static_cast<Version>(span / kLeastVersionGap); }

/// Measures the usual gap between versions.
class VersionPace {
 public:
  /// `longest` is the gap of a feed that has nothing to commit. A longer one is an outage.
  void note(Version version, FeedTime time, Duration longest) {
    const Duration span = time - time_;
    if (version_ == 0 || version < version_ || span < Duration::zero()) {
      gap_ = longest;
    } else if (version == version_ || span < kSpan) {
      return;
    } else {
      const Duration mean = span / static_cast<std::int64_t>(version - version_);
      gap_ = mean > longest - longest / 8 ? longest : std::max(mean, kLeastVersionGap);
    }
    version_ = version;
    time_ = time;
  }

  [[nodiscard]] Duration gap() const { return gap_; }

 private:
  static constexpr Duration kSpan = std::chrono::seconds(2);

  Version version_ = 0;
  FeedTime time_;
  Duration gap_ = std::chrono::milliseconds(25);
};

}  // namespace record
}  // namespace kestrel
