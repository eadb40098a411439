// What a feed has committed about the loads of files. docs/formats/log.md describes its bytes.
#pragma once

#include "base/record/commit.h"
#include "server/loads/key_ledger.h"
#include "server/loads/turns.h"
#include "server/loads/unfinished_loads.h"

namespace kestrel::loads {

/// What one version's batches do to that state.
struct LoadChanges {
  std::optional<UnfinishedLoads> unfinished;  ///< All of them, if any has changed.
  LedgerChanges ledger;
  Turns turns;  ///< Those that were taken.

  bool operator==(const LoadChanges&) const = default;
};

struct LoadState {
  UnfinishedLoads unfinished;
  KeyLedger ledger;
  Turns turns;

  void apply(const LoadChanges& changes);
  /// Completes the next version once it has its time: the commit says what is unfinished after `changes`,
  /// and the loads that have a batch in it take its time.
  void stamp(LoadChanges& changes, Commit& commit) const;
};

void write_load_changes(Writer& out, const LoadChanges& changes);
void write_load_state(Writer& out, const LoadState& state);
/// These throw FormatError.
LoadChanges read_load_changes(Reader& in);
LoadState read_load_state(Reader& in);

}  // namespace kestrel::loads
