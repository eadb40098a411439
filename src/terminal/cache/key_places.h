// Makes the places that keys' handles carry, and tells whether one still holds.
#pragma once

#include "base/record/commit.h"
#include "kestrel/answer.h"

namespace kestrel::core {

/// A key stays in its slot until that is emptied. So a place holds while no slot of its page has been emptied
/// since. It holds only in the cache that made it, and with its own key.
class KeyPlaces {
 public:
  /// For a key that is in that slot at the cache's head.
  [[nodiscard]] KeyPlace make(std::string_view key, RecordId id, const Commit& head);
  /// The key's slot at a version that the cache has reached, if the place proves it.
  [[nodiscard]] std::optional<RecordId> find(std::string_view key, const KeyPlace& place,
                                             Version version) const;

  void note_removals(std::span<const RecordId> ids, Version version);
  /// Call when versions are skipped. No place that has been made holds any more.
  void forget() { *this = {}; }
  [[nodiscard]] std::size_t memory_bytes() const { return emptied_.capacity() * sizeof(Version); }

 private:
  [[nodiscard]] std::uint64_t check_of(std::string_view key, const KeyPlace& place) const;

  std::optional<std::uint64_t> seed_;  ///< From the first place on. Until then no removal is noted.
  std::vector<Version> emptied_;       ///< By page: the last version that emptied a slot.
};

}  // namespace kestrel::core
