// Decides how far the log is trimmed, and when.
#pragma once

#include <deque>
#include <optional>

#include "base/record/basics.h"

namespace kestrel::failover {

/// Entries outlive their checkpoint by one interval, so that a server that restarts promptly needs no
/// checkpoint from another, unless the log is then over kMostSpareBytes. They go in small steps, because
/// nothing commits while etcd deletes, and at up to twice the log's own rate where that needs them more
/// often. A standby plans too, and so knows what is left when it takes over.
class TrimPlanner {
 public:
  static constexpr std::uint64_t kMostSpareBytes = std::uint64_t{256} << 20U;
  static constexpr std::uint64_t kMostAwaitedBytes = std::uint64_t{1} << 30U;
  static constexpr std::uint64_t kStepBytes = std::uint64_t{8} << 20U;
  static constexpr Duration kStepInterval = std::chrono::milliseconds(200);

  explicit TrimPlanner(Duration checkpoint_interval) : checkpoint_interval_(checkpoint_interval) {}

  void applied(Version version, std::size_t entry_bytes);
  /// Whether the log has room to keep everything for a server that is catching up.
  [[nodiscard]] bool can_wait() const { return bytes_ <= kMostAwaitedBytes; }
  /// The version up to which to trim now, if any. It is never above `safe`.
  std::optional<Version> next(Version safe, Instant now);

 private:
  struct Step {
    Version first = 0;
    Version last = 0;
    std::uint64_t bytes = 0;
  };

  Duration checkpoint_interval_;
  std::deque<Step> steps_;
  std::uint64_t bytes_ = 0;
  std::uint64_t bytes_since_step_ = 0;
  Version safe_last_round_ = 0;
  Version outlived_ = 0;  ///< Safe for a whole interval.
  Version trimmed_ = 0;
  Instant next_round_;
  Instant next_step_;
};

}  // namespace kestrel::failover
