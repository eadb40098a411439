// Which keys a roll deletes. It deletes only those that are certainly its source's, and that the whole of its
// file certainly lacks.
#pragma once

#include "tools/loader/differences.h"
#include "tools/loader/feed_ledger.h"
#include "tools/loader/load.h"

namespace kestrel::loader {

struct Roll {
  FeedLink& link;
  const Schema& schema;
  const importer::ImportedFile& file;
  std::span<const std::string_view> keys;  ///< The file's.
  const LoadOptions& options;
  const FeedLedger& ledger;
};

struct RollPlan {
  SeriesId series = kNoSeries;
  bool lists_every_key = false;  ///< Whether the series lists those of the file's keys that others list too.
  std::optional<bool> usually_ends_open;  ///< Whether the source's earlier files lack a last line break.
  /// The listed keys that get other series in the ledger, before any record changes. Those to delete come
  /// first.
  LedgerMoves deleted_moves;
  LedgerMoves moves;
  std::optional<SeriesNote> note;
  std::size_t released = 0;  ///< The series' keys that the file lacks, and that other series still list.
  std::optional<std::string> doubt;  ///< Why the series goes on listing those.
  std::uint64_t bounds = 0;          ///< A hash of what decides which keys the roll may delete.
  /// Two rolls have the same reach only if each overwrites or deletes all that the other may write or delete.
  std::uint64_t reach = 0;
  std::size_t own_keys = 0;  ///< The series' live keys in the roll's scope, with those that the file lacks.
  std::size_t foreign_keys = 0;  ///< The file's keys in that scope that stay others' too.
};

/// Adds the deletes and the kept keys to `differences`, which must have the writes and outlive the plan.
/// Throws InputError if the source or the file is in doubt.
RollPlan plan_roll(const Roll& roll, Differences& differences);
/// For a load that deletes nothing, on a feed with a ledger.
RollPlan plan_plain_load(const Roll& load, const Differences& differences);

}  // namespace kestrel::loader
