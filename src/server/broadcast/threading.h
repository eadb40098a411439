// What a Broadcaster needs from an owner that runs it on several threads.
#pragma once

#include "base/record/for_each.h"

namespace kestrel::broadcast {

struct Threading {
  /// A poll reads the store and the schedule only through this. It runs `use` and gives true, unless a
  /// version that has been committed is not yet applied, or the store is ahead of the log. It never waits.
  std::function<bool(const std::function<void()>& use)> with_store = [](const std::function<void()>& use) {
    use();
    return true;
  };
  ForEach for_each = one_by_one;  ///< Shares the making of a fast link's packets.
  /// Runs `use` only while the store is ahead of the log, so nothing that it reads there may air.
  std::function<bool(const std::function<void()>& use)> beside_store = [](const auto& /*use*/) {
    return false;
  };
};

}  // namespace kestrel::broadcast
