// The sources, the key ledger and the marks, as a version's batches leave them one after another.
#pragma once

#include <map>

#include "server/loads/load_state.h"
#include "server/loads/origin_draft.h"
#include "server/store/planner.h"

namespace kestrel::sequencer {

/// It follows each command, since a key that one version delists and lists again only looks edited there. It
/// gives the planner the marks and deletes that follow from a batch, so they commit with it. If a mark has no
/// room it throws std::length_error, and the version must be planned again with fewer batches.
class LedgerDraft {
 public:
  /// Both must outlive it, and not change meanwhile.
  LedgerDraft(const store::ChannelStores& store, const loads::LoadState& loads);

  /// Plans a batch and follows it. Throws InputError, and then the batch has no effect.
  std::vector<CommandResult> plan(const Batch& batch, store::Planner& planner);
  /// For a batch without claims that the planner has taken, with these results.
  void follow(const Batch& batch, std::span<const CommandResult> results, store::Planner& planner);
  /// Whether follow() would have nothing to do for that batch, now or after others. Threads may ask at once.
  [[nodiscard]] bool is_routine(const Batch& batch, std::span<const CommandResult> results) const;
  /// They give listers only to listed keys, so the ledger cannot outgrow the store. Applying a version
  /// forgets the keys that it delists.
  [[nodiscard]] loads::LedgerChanges changes() const;
  [[nodiscard]] const loads::WrittenFields& streamed() const { return streamed_; }
  [[nodiscard]] const loads::OriginChanges& origins() const { return origins_.changes(); }

 private:
  struct Standing {
    bool listed = false;
    Listers listers;  ///< If it is not listed: the source that retired it, if any did.
  };

  /// The source of each of the batch's claims on keys, as the claims before it leave the sources.
  std::vector<loads::SourceNumber> take_sources(const Batch& batch, loads::Sources& sources) const;
  /// Refuses only the one batch, and names the key.
  void check_room_for_marks(const std::vector<std::string>& keys) const;
  /// A load's batch, less the values that it is to keep as the batches so far leave them. Nothing if it has
  /// none.
  std::optional<Batch> without_live_values(const Batch& batch, store::Planner& planner) const;
  [[nodiscard]] Standing standing_of(std::string_view key) const;
  [[nodiscard]] bool empties_mark(const CommandView& command) const;
  void follow(const CommandView& command, const CommandResult& result);
  [[nodiscard]] loads::FieldSet streamed_by(PublisherId publisher) const;
  /// The bits of a command's mask that may stand for a field beyond those.
  [[nodiscard]] FieldMask mask_beyond(const loads::FieldSet& known) const;
  /// Notes the keys, and its publisher's fields, that a batch outside a load is the first to write.
  void note_stream(const Batch& batch, std::span<const CommandResult> results);
  /// `taken` is the load's batch without the values that the feed has kept.
  void note_load(const Batch& sent, const Batch& taken, bool only_updates);
  /// The ledger keeps the day of a marked key's last write, which tells a later file whether it is still
  /// live.
  void date_write(std::string_view key);
  /// The key leaves the series that the claim adopts.
  void list(loads::SourceNumber source, const std::string& key, const SourceClaim& claim);
  void drop(loads::SourceNumber source, const std::string& key, SourceClaim::Kind kind);
  [[nodiscard]] bool shows_mark(const std::string& key) const;
  void set_mark(const std::string& key, std::optional<loads::Day> day);
  void plan_consequences(store::Planner& planner);

  const store::ChannelStores& store_;
  const loads::LoadState& loads_;
  std::optional<FieldIndex> mark_;
  std::optional<loads::Sources> sources_;      ///< Once a batch has had a claim.
  std::map<std::uint64_t, Standing> changed_;  ///< By the key's hash.
  loads::WrittenFields streamed_;
  loads::OriginDraft origins_;
  std::vector<Command> consequences_;  ///< Of the batch in hand.
};

}  // namespace kestrel::sequencer
