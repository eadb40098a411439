// A daemon's answers, judged by this command's own clock. The daemon's may be another, as in a container.
#pragma once

#include <optional>
#include <string>

#include "base/record/basics.h"

namespace kestrel::cli {

/// A line that waits longer has been kept waiting by this command.
inline constexpr Duration kMostWait = std::chrono::seconds(1);

struct DatedLine {
  struct Times {
    Instant born;  ///< When its age was zero.
    Duration max_age{};
    Instant due;  ///< When this command should have had it.
  };

  std::string json;            ///< Its age has the time that it waited on its way.
  std::optional<Times> times;  ///< A daemon of an early release gives none.

  /// The libraries' last check, as far as it can be made outside the daemon.
  [[nodiscard]] bool has_lapsed(Instant now) const;
  /// Whether it has waited so long that the feed may have gone stale meanwhile.
  [[nodiscard]] bool is_late(Instant now) const { return !times || now > times->due; }
};

/// Dates the live lines of one reply. Each says how long after the request it was sent.
class ReplyClock {
 public:
  /// Takes a time before the request was sent.
  explicit ReplyClock(Instant asked) : asked_(asked) {}

  DatedLine receive(std::string line, Instant now);

 private:
  Instant asked_;
};

}  // namespace kestrel::cli
