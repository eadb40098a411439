// The records that air most often: those that the operator says are read, then those that change most.
#pragma once

#include "server/store/store.h"

namespace kestrel::broadcast {

class HotRecords {
 public:
  void count_changes(const FlatChanges& changes);

  /// Chooses up to `most` records, and halves the counts so that the choice follows a moving market.
  void choose(const store::Store& store, const std::vector<std::string>& popular_keys, std::size_t most);

  /// Ascending. A record may have moved or gone since it was chosen.
  [[nodiscard]] const std::vector<RecordId>& ids() const { return ids_; }

 private:
  [[nodiscard]] std::size_t changes_of(RecordId id) const { return changes_[page_of(id)][slot_of(id)]; }
  void halve_counts();

  std::vector<std::array<std::uint8_t, kSlotsPerPage>> changes_;  ///< By page, then slot.
  std::vector<RecordId> busy_;  ///< Those with enough changes to be chosen. A large market has few.
  std::vector<RecordId> ids_;
};

}  // namespace kestrel::broadcast
