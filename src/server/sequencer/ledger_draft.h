// The key ledger as a version's batches leave it, one after another.
#pragma once

#include <map>

#include "base/record/batch.h"
#include "server/loads/key_ledger.h"
#include "server/store/store.h"

namespace kestrel::sequencer {

/// It follows each command, since a key that one version delists and lists again only looks edited there.
class LedgerDraft {
 public:
  /// Both must outlive it, and not change meanwhile.
  LedgerDraft(const store::Store& store, const loads::KeyLedger& ledger) : store_(store), ledger_(ledger) {}

  /// If the batch acts for a series and deletes keys that are not its alone: a copy in which those deletes do
  /// nothing.
  [[nodiscard]] std::optional<Batch> without_foreign_deletes(const Batch& batch) const;
  /// For a batch that commits, with the results of its commands.
  void take(const Batch& batch, std::span<const CommandResult> results);
  /// They name only listed keys, so the ledger cannot outgrow the store. Applying a version forgets the keys
  /// that it delists.
  [[nodiscard]] loads::LedgerChanges changes() const;

 private:
  struct Standing {
    bool listed = false;
    Listers listers;
  };

  [[nodiscard]] Standing standing_of(std::string_view key) const;

  const store::Store& store_;
  const loads::KeyLedger& ledger_;
  std::map<std::uint64_t, Standing> changed_;  ///< By the key's hash.
  std::vector<SeriesNote> notes_;
  bool has_claims_ = false;
};

}  // namespace kestrel::sequencer
