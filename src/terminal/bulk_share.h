// How much of the bulk air a terminal needs. Once it holds the whole market, a page only shortens a log.
#pragma once

#include "terminal/replica.h"

namespace kestrel {

class BulkShare {
 public:
  /// `spare_bytes` of the cache's `cache_bytes` are not in use.
  double needed(const Replica& replica, const BeaconFrame& beacon, std::size_t spare_bytes,
                std::size_t cache_bytes, Instant now);

 private:
  [[nodiscard]] bool holds_everything(const Replica& replica, const BeaconFrame& beacon, Instant now);

  std::pair<std::uint64_t, std::size_t> progress_{};
  Instant progressed_;
};

}  // namespace kestrel
