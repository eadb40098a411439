#include "server/loads/load_state.h"

namespace kestrel::loads {

void LoadState::apply(const LoadChanges& changes) {
  if (changes.unfinished) unfinished = *changes.unfinished;
  for (const LedgerChange& change : changes.ledger) ledger.apply(change);
}

void LoadState::stamp(LoadChanges& changes, Commit& commit) const {
  commit.loading = scope_of(changes.unfinished ? *changes.unfinished : unfinished);
  if (!changes.unfinished) return;
  for (UnfinishedLoad& load : *changes.unfinished) {
    if (load.last_batch == FeedTime()) load.last_batch = commit.reading();
  }
}

void write_load_changes(Writer& out, const LoadChanges& changes) {
  out.varint(changes.unfinished ? 1 : 0);
  if (changes.unfinished) write_loads(out, *changes.unfinished);
  write_ledger_changes(out, changes.ledger);
}

LoadChanges read_load_changes(Reader& in) {
  LoadChanges changes;
  if (in.bounded(1) == 1) changes.unfinished = read_loads(in);
  changes.ledger = read_ledger_changes(in);
  return changes;
}

void write_load_state(Writer& out, const LoadState& state) {
  write_loads(out, state.unfinished);
  out.varint(state.ledger.started() ? 1 : 0);
  if (!state.ledger.started()) return;
  for (std::size_t piece = 0; piece < KeyLedger::kPieces; ++piece) state.ledger.write_piece(piece, out);
}

LoadState read_load_state(Reader& in) {
  LoadState state{.unfinished = read_loads(in)};
  if (in.bounded(1) == 0) return state;
  for (std::size_t piece = 0; piece < KeyLedger::kPieces; ++piece) state.ledger.read_piece(in);
  return state;
}

}  // namespace kestrel::loads
