// Who last wrote each key, so that what a closed connection left behind undoes nothing later.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "server/sequencer/admission_queue.h"

namespace kestrel::sequencer {

/// Publishers are kept apart, and all that have no name count as one.
class RecentWrites {
 public:
  /// It remembers at least so many keys, and at most twice as many.
  static constexpr std::size_t kKeys = 400'000;

  void note(const Waiting& batch);
  /// Whether another connection of its publisher has written one of its keys, and may have sent that later.
  [[nodiscard]] bool overtook(const Waiting& batch) const;

 private:
  struct Write {
    Connection connection;
    std::uint64_t place = 0;
    FeedTime accepted;
  };

  [[nodiscard]] const Write* find(std::size_t key_hash) const;

  std::array<absl::flat_hash_map<std::size_t, Write>, 2> generations_;  ///< The newer comes first.
};

}  // namespace kestrel::sequencer
