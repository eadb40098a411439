// Applies many entries at once. One version's edits are scattered over the store, so each waits for memory.
// Those of hundreds of versions fill pages, and are enough to share among threads.
#pragma once

#include "server/sequencer/committed_state.h"

namespace kestrel::archive {

/// Its calls throw FormatError as CommittedState::apply does.
class EntryBatch {
 public:
  /// The state outlives it.
  EntryBatch(sequencer::CommittedState& state, ForEach for_each)
      : state_(state), for_each_(std::move(for_each)) {}

  /// Takes the next entry, and may put off applying it.
  void add(sequencer::Entry entry);
  /// Brings the state to the last entry that was added.
  void apply();

 private:
  /// Gives the last version the edits of all, by page and then by version. It drops those of a record that is
  /// later removed, since one that moves is listed whole.
  void gather_edits(ChannelIndex channel);

  sequencer::CommittedState& state_;
  ForEach for_each_;
  std::vector<sequencer::Entry> entries_;  ///< All under the state's schema.
  std::size_t change_bytes_ = 0;
  std::vector<std::vector<FlatChanges>> decoded_;  ///< By entry, and then by channel.
};

}  // namespace kestrel::archive
