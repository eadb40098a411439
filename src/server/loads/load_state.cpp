#include "server/loads/load_state.h"

namespace kestrel::loads {
namespace {

// The flags of the changes.
constexpr std::uint64_t kHasLoads = 1;
constexpr std::uint64_t kHasTurns = 2;
constexpr std::uint64_t kHasSetsAndNotes = 4;
// The flags of the state. Release 0.3.0 had only the first, and then series ids of 32 bits.
constexpr std::uint64_t kHasLedger = 1;
constexpr std::uint64_t kHasTurnsAndLongIds = 2;
constexpr std::uint64_t kHasNotes = 4;

}  // namespace

void LoadState::apply(const LoadChanges& changes) {
  if (changes.unfinished) unfinished = *changes.unfinished;
  for (const LedgerChange& change : changes.ledger.keys) ledger.apply(change);
  for (const SeriesNote& note : changes.ledger.notes) ledger.apply(note);
  update(turns, changes.turns);
}

void LoadState::stamp(LoadChanges& changes, Commit& commit) const {
  commit.loading = scope_of(changes.unfinished ? *changes.unfinished : unfinished);
  if (!changes.unfinished) return;
  for (UnfinishedLoad& load : *changes.unfinished) {
    if (load.last_batch == FeedTime()) load.last_batch = commit.reading();
  }
}

void write_load_changes(Writer& out, const LoadChanges& changes) {
  const bool changes_ledger = !changes.ledger.keys.empty() || !changes.ledger.notes.empty();
  out.varint((changes.unfinished ? kHasLoads : 0) | (changes.turns.empty() ? 0 : kHasTurns) |
             (changes_ledger ? kHasSetsAndNotes : 0));
  if (changes.unfinished) write_loads(out, *changes.unfinished);
  if (!changes.turns.empty()) write_turns(out, changes.turns);
  write_ledger_changes(out, changes.ledger.keys);
  if (changes_ledger) write_notes(out, changes.ledger.notes);
}

LoadChanges read_load_changes(Reader& in) {
  LoadChanges changes;
  const std::uint64_t flags = in.bounded(kHasLoads | kHasTurns | kHasSetsAndNotes);
  if ((flags & kHasLoads) != 0) changes.unfinished = read_loads(in);
  if ((flags & kHasTurns) != 0) changes.turns = read_turns(in);
  changes.ledger.keys = read_ledger_changes(in, (flags & kHasSetsAndNotes) != 0);
  if ((flags & kHasSetsAndNotes) != 0) changes.ledger.notes = read_notes(in);
  return changes;
}

void write_load_state(Writer& out, const LoadState& state) {
  write_loads(out, state.unfinished);
  out.varint((state.ledger.started() ? kHasLedger : 0) | kHasTurnsAndLongIds | kHasNotes);
  write_turns(out, state.turns);
  write_notes(out, state.ledger.notes().all());
  if (!state.ledger.started()) return;
  for (std::size_t piece = 0; piece < KeyLedger::kPieces; ++piece) state.ledger.write_piece(piece, out);
}

LoadState read_load_state(Reader& in) {
  LoadState state{.unfinished = read_loads(in)};
  const std::uint64_t flags = in.bounded(kHasLedger | kHasTurnsAndLongIds | kHasNotes);
  const bool is_older = (flags & kHasTurnsAndLongIds) == 0;
  if (!is_older) state.turns = read_turns(in);
  if ((flags & kHasNotes) != 0) {
    for (const SeriesNote& note : read_notes(in)) state.ledger.apply(note);
  }
  if ((flags & kHasLedger) == 0) return state;
  for (std::size_t piece = 0; piece < KeyLedger::kPieces; ++piece) state.ledger.read_piece(in, is_older);
  return state;
}

}  // namespace kestrel::loads
