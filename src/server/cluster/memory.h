// What a server keeps in its machine's memory, which outlasts a crash of its process but no reboot.
// A disk that holds all of it is proved to be no old copy. journal/memory.md has the reasoning.
#pragma once

#include <array>

#include "base/config/server_list.h"
#include "base/record/lineage.h"

namespace kestrel::cluster {

/// One etcd cluster in the life of a log. Each is seeded from the best log of an earlier one.
using Generation = std::uint64_t;

/// How far a member has applied its log. Zeros say nothing.
struct Reach {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  Version head = 0;

  bool operator==(const Reach&) const = default;
};

/// The leader is about to have a voter removed. A copy of a disk may lack that entry, so it says so first.
struct Warning {
  Generation generation = 0;
  Reach reach;  ///< The leader's, which takes in every earlier removal.
  std::uint64_t member = 0;
};

/// A version that has committed. It may air once enough voters remember it.
struct Commit {
  Lineage origin = 0;
  Generation generation = 0;
  std::uint64_t term = 0;
  Version version = 0;

  auto operator<=>(const Commit&) const = default;
};

/// Each part is stored before any other server, or any publisher, can rely on it.
struct Memory {
  std::uint64_t list = 0;       ///< A hash of the list of servers that numbers `trusted`.
  Lineage origin = 0;           ///< Of the log in which it last voted.
  Generation generation = 0;    ///< Likewise. Zero proves nothing.
  Reach reach;                  ///< In that generation.
  std::uint64_t member = 0;     ///< With which it voted. Zero once it may have had that removed.
  std::uint64_t leaving = 0;    ///< The member of the last warning.
  std::uint64_t warned_at = 0;  ///< That warning's index.
  /// The last generation that it has promised to each server, or in which it has asked for that one's vote.
  std::array<Generation, config::kMostServers> trusted{};
  Commit told;  ///< The last that a broadcaster of that origin has named. Its own disk may lack it.
  /// Not zero if the server may have acted since, or this may be another disk. The memory then proves
  /// nothing, but still shows a disk that holds less to be old.
  std::uint64_t doubted = 0;

  bool operator==(const Memory&) const = default;
};

/// What still holds of a memory that may be out of date.
inline Memory doubted(const Memory& memory) {
  if (memory.generation == 0) return {};
  return {.origin = memory.origin,
          .generation = memory.generation,
          .reach = memory.reach,
          .told = memory.told,
          .doubted = 1};
}

}  // namespace kestrel::cluster
