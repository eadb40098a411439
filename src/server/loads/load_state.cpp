#include "server/loads/load_state.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/record/drop_mark.h"

namespace kestrel::loads {
namespace {

// The flags of the changes.
constexpr std::uint64_t kHasLoads = 1;
constexpr std::uint64_t kHasTurns = 2;
constexpr std::uint64_t kHasSetsAndNotes = 4;  ///< Only from release 0.4.0.
constexpr std::uint64_t kHasSetsAndSources = 8;
constexpr std::uint64_t kHasStreamed = 16;
constexpr std::uint64_t kHasStreamedKeys = 32;  ///< Only from release 0.7.0.
constexpr std::uint64_t kHasOrigins = 64;
// The flags of the state. Release 0.3.0 had only the first, and then series ids of 32 bits.
constexpr std::uint64_t kHasLedger = 1;
constexpr std::uint64_t kHasTurnsAndLongIds = 2;
constexpr std::uint64_t kHasNotes = 4;
constexpr std::uint64_t kHasSources = 8;
constexpr std::uint64_t kHasRetiredKeys = 16;
constexpr std::uint64_t kHasLongRetiredKeys = 32;
constexpr std::uint64_t kHasStreams = 64;

/// A note's text held what loaders had guessed about the files, and an empty one withdrew the note.
SeriesPrefixes read_notes(Reader& in) {
  SeriesPrefixes prefixes;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const std::pair name{in.varint(), std::string(in.text())};
    prefixes[name] = !in.text().empty();
  }
  return prefixes;
}

void write_notes(Writer& out, const SeriesPrefixes& prefixes) {
  out.varint(prefixes.size());
  for (const auto& [name, is_noted] : prefixes) {
    out.varint(name.first);
    out.text(name.second);
    out.text(is_noted ? "-" : "");
  }
}

void write_pieces(Writer& out, const KeyLedger& ledger) {
  for (std::size_t piece = 0; ledger.started() && piece < KeyLedger::kPieces; ++piece)
    ledger.write_piece(piece, out);
}

KeyLedger read_pieces(Reader& in, bool has_short_ids) {
  KeyLedger ledger;
  for (std::size_t piece = 0; piece < KeyLedger::kPieces; ++piece) ledger.read_piece(in, has_short_ids);
  return ledger;
}

}  // namespace

void LoadState::apply(const LoadChanges& changes, std::size_t most_retired) {
  if (changes.unfinished) unfinished = *changes.unfinished;
  sources.apply(changes.ledger.sources);
  for (const LedgerChange& change : changes.ledger.keys) ledger.apply(change);
  for (const LedgerChange& change : changes.ledger.retired) {
    for (const std::uint64_t hash : retired.apply_within(change, most_retired)) long_retired.add(hash);
  }
  update(turns, changes.turns);
  streams.add(changes.streamed);
  streams.keys.add(changes.streamed_keys);
  streams.keys.apply(changes.origins);
  for (const auto& [name, is_noted] : changes.series_prefixes) {
    series_prefixes.erase(name);
    if (is_noted) series_prefixes[name] = true;
  }
}

void LoadState::stamp(LoadChanges& changes, Commit& commit) const {
  commit.loading = scope_of(changes.unfinished ? *changes.unfinished : unfinished);
  if (!changes.unfinished) return;
  for (UnfinishedLoad& load : *changes.unfinished) {
    if (load.last_batch == FeedTime()) load.last_batch = commit.reading();
  }
}

std::optional<Schema> LoadState::schema_wanted(const Schema& present) const {
  if (sources.size() == 0 || present.find(kDropMarkName)) return std::nullopt;
  try {
    return extended_by_drop_mark(present);
  } catch (const InputError&) {
    return std::nullopt;  // Other fields took the last room meanwhile. Each drop is refused with that reason.
  }
}

void LoadState::declare_first_source(std::string name, std::string text) {
  sources.apply({{0, {std::move(name), std::move(text)}}});
}

void LoadState::enter_first_records(std::size_t count, const std::function<Row(std::size_t)>& row_at,
                                    FieldIndex mark, const ForEach& for_each, SeriesId lister) {
  constexpr std::size_t kShares = 64;
  std::vector<std::pair<std::uint64_t, SeriesId>> entries(count);
  share_out(for_each, count, kShares, [&](std::size_t share) {
    for (std::size_t at = count * share / kShares; at < count * (share + 1) / kShares; ++at) {
      const Row row = row_at(at);
      const auto* number = mark < row.size() ? std::get_if<std::int64_t>(&row[mark]) : nullptr;
      const Membership membership{.dropped = number == nullptr ? std::nullopt : day_of_mark(*number),
                                  .is_spared = lister == kExportSeries};
      entries[at] = {key_hash(std::get<std::string>(row.front())),
                     membership.dropped ? membership.id() : lister};
    }
  });
  // Each then joins the end of its bucket.
  boost::sort::pdqsort_branchless(entries.begin(), entries.end(), [](const auto& left, const auto& right) {
    return left.first < right.first;
  });
  LedgerChange change{{0}, {0}};
  for (const auto& entry : entries) {
    std::tie(change.key_hashes[0], change.listers[0]) = entry;
    ledger.apply(change);
  }
}

void write_load_changes(Writer& out, const LoadChanges& changes) {
  const bool changes_ledger = changes.ledger != LedgerChanges();
  out.varint((changes.unfinished ? kHasLoads : 0) | (changes.turns.empty() ? 0 : kHasTurns) |
             (changes_ledger ? kHasSetsAndSources : 0) | (changes.streamed.empty() ? 0 : kHasStreamed) |
             (changes.origins.empty() ? 0 : kHasOrigins));
  if (!changes.streamed.empty()) write_written_fields(out, changes.streamed);
  if (!changes.origins.empty()) write_origin_changes(out, changes.origins);
  if (changes.unfinished) write_loads(out, *changes.unfinished);
  if (!changes.turns.empty()) write_turns(out, changes.turns);
  write_ledger_changes(out, changes.ledger.keys);
  if (!changes_ledger) return;
  write_ledger_changes(out, changes.ledger.retired);
  write_sources(out, changes.ledger.sources);
}

LoadChanges read_load_changes(Reader& in) {
  LoadChanges changes;
  const std::uint64_t flags = in.bounded(2 * kHasOrigins - 1);
  if ((flags & kHasStreamed) != 0) changes.streamed = read_written_fields(in);
  if ((flags & kHasStreamedKeys) != 0) changes.streamed_keys = read_key_writes(in);
  if ((flags & kHasOrigins) != 0) changes.origins = read_origin_changes(in);
  if ((flags & kHasLoads) != 0) changes.unfinished = read_loads(in);
  if ((flags & kHasTurns) != 0) changes.turns = read_turns(in);
  changes.ledger.keys = read_ledger_changes(in, (flags & (kHasSetsAndNotes | kHasSetsAndSources)) != 0);
  if ((flags & kHasSetsAndNotes) != 0) changes.series_prefixes = read_notes(in);
  if ((flags & kHasSetsAndSources) == 0) return changes;
  changes.ledger.retired = read_ledger_changes(in, true);
  changes.ledger.sources = read_sources(in);
  return changes;
}

void write_load_state(Writer& out, const LoadState& state) {
  write_loads(out, state.unfinished);
  out.varint((state.ledger.started() ? kHasLedger : 0) | kHasTurnsAndLongIds | kHasNotes | kHasSources |
             kHasStreams | (state.retired.started() ? kHasRetiredKeys : 0) |
             (state.long_retired.empty() ? 0 : kHasLongRetiredKeys));
  write_turns(out, state.turns);
  write_notes(out, state.series_prefixes);
  write_sources(out, state.sources.changes_since({}));
  write_pieces(out, state.ledger);
  write_pieces(out, state.retired);
  if (!state.long_retired.empty()) state.long_retired.write(out);
  out.varint(state.streams.predate_record ? 1 : 0);
  write_written_fields(out, state.streams.written);
  state.streams.keys.write(out);
}

LoadState read_load_state(Reader& in) {
  LoadState state{.unfinished = read_loads(in)};
  const std::uint64_t flags = in.bounded(2 * kHasStreams - 1);
  const bool is_older = (flags & kHasTurnsAndLongIds) == 0;
  if (!is_older) state.turns = read_turns(in);
  if ((flags & kHasNotes) != 0) state.series_prefixes = read_notes(in);
  if ((flags & kHasSources) != 0) state.sources.apply(read_sources(in));
  if ((flags & kHasLedger) != 0) state.ledger = read_pieces(in, is_older);
  if ((flags & kHasRetiredKeys) != 0) state.retired = read_pieces(in, false);
  if ((flags & kHasLongRetiredKeys) != 0) state.long_retired = KeyFilter::read(in);
  state.streams.predate_record = (flags & kHasStreams) == 0 || in.bounded(1) == 1;
  if ((flags & kHasStreams) == 0) return state;
  state.streams.written = read_written_fields(in);
  state.streams.keys = WrittenKeys::read(in);
  return state;
}

void write_dated_sources(Writer& out, const LoadState& state) {
  out.varint(state.today.time_since_epoch().count());
  SourceChanges sources = state.sources.changes_since({});
  for (auto& [number, source] : sources) source.owner.reset();
  write_sources(out, sources);
  write_notes(out, state.series_prefixes);
}

LoadState read_dated_sources(Reader& in) {
  LoadState state{.today = Day(std::chrono::days(in.bounded(INT32_MAX)))};
  state.sources.apply(read_sources(in));
  if (!in.done()) state.series_prefixes = read_notes(in);
  return state;
}

}  // namespace kestrel::loads
