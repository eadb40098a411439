// How much of the bulk air a terminal takes. It takes less if it needs less, or if it cannot keep up.
#pragma once

#include "terminal/replica.h"

namespace kestrel {

class BulkShare {
 public:
  /// Call after each batch of packets, with how long the first of them waited to be dealt with.
  void waited(Duration wait);
  /// What the processor has time for. A terminal that fell further behind would lose reports, and reloading
  /// after those costs more than anything that it saves here.
  [[nodiscard]] double affordable() const;
  /// Second chances and windows are bulk. A terminal that is far behind made its own gap, and must catch up.
  [[nodiscard]] double in_gap() const;
  [[nodiscard]] bool behind() const { return usual_wait_ > kUsualWaitWhenBehind; }

  /// Once a terminal holds the whole market, a page only shortens a log. `spare_bytes` of the cache's
  /// `cache_bytes` are not in use.
  double needed(const Replica& replica, const BeaconFrame& beacon, std::size_t spare_bytes,
                std::size_t cache_bytes, Instant now);

 private:
  static constexpr double kUsualWaitWhenBehind = 0.15;

  [[nodiscard]] bool holds_everything(const Replica& replica, const BeaconFrame& beacon, Instant now);

  double usual_wait_ = 0;  ///< In seconds.
  std::pair<std::uint64_t, std::size_t> progress_{};
  Instant progressed_;
};

}  // namespace kestrel
