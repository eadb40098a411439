// What a checkpoint and the log's entries after it add up to. Servers, salvage and the simulation share it.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/sequencer/server_state.h"
#include "server/store/retreat.h"

namespace kestrel::sequencer {

class CommittedState {
 public:
  /// Is given an entry's decoded changes by channel, and must call `write` once. That notes in them what they
  /// replace, and alone changes the store and the loads, so this is the place to lock readers out, and to
  /// tell the broadcaster.
  using AroundWrite =
      std::function<void(std::span<const FlatChanges> changes, const std::function<void()>& write)>;

  /// Throws FormatError if the checkpoint's server state cannot be read.
  explicit CommittedState(checkpoint::Checkpoint checkpoint, ForEach for_each = nullptr);
  ~CommittedState() { part_from_snapshot(); }
  CommittedState(const CommittedState&) = delete;
  CommittedState& operator=(const CommittedState&) = delete;

  /// Moves to the next version. Throws FormatError if the entry does not fit, and must then not be used
  /// again.
  /// `decoded` saves decoding the entry's changes, if that has been done already.
  void apply(const Entry& entry, const AroundWrite& around = nullptr, std::vector<FlatChanges> decoded = {});
  /// Moves the store, the loads and the retry table, which are all that planning reads, to an entry that has
  /// yet to commit. It keeps the schema. One of the next two must follow, before any snapshot or copy.
  void write_ahead(const Entry& entry, std::vector<FlatChanges> decoded);
  /// Does the rest of apply() for that entry, and changes none of those three.
  void confirm(const Entry& entry, const std::function<void(std::span<const FlatChanges>)>& tell);
  void take_back();
  /// The last version's, for their memory.
  [[nodiscard]] std::vector<FlatChanges> take_spent_changes() { return std::exchange(changes_, {}); }
  /// Goes on as a lineage that has inherited this state.
  void continue_as(Lineage lineage, LineageName name = 0) {
    checkpoint_.lineage = lineage;
    checkpoint_.name = name;
  }
  /// Cheap, since it shares the store's pages.
  [[nodiscard]] checkpoint::Checkpoint copy() const;
  /// For another thread to write. It stays good whatever becomes of this, and costs later versions little.
  [[nodiscard]] checkpoint::Snapshot snapshot();

  [[nodiscard]] Lineage lineage() const { return checkpoint_.lineage; }
  [[nodiscard]] LineageName lineage_name() const { return checkpoint_.name; }
  [[nodiscard]] FeedTime time() const { return checkpoint_.time; }
  [[nodiscard]] const store::ChannelStores& store() const { return checkpoint_.store; }
  [[nodiscard]] const loads::LoadState& loads() const { return checkpoint_.loads; }
  [[nodiscard]] const ServerState& server_state() const { return server_state_; }

 private:
  /// What write_ahead() has replaced, beside what `changes_` notes.
  struct Before {
    loads::LoadState loads;
    RetryTable retries;
    std::vector<store::Retreat> stores;
  };

  /// Gives the entry's changes to `changes_`.
  void stage(const Entry& entry, std::vector<FlatChanges> decoded);
  void write(const Entry& entry);
  void conclude(const Entry& entry);
  /// Null unless a snapshot is being read.
  store::PastVersion* past_of(ChannelIndex channel);
  void part_from_snapshot();

  checkpoint::Checkpoint checkpoint_;  ///< Kept current, but for its server state.
  ServerState server_state_;
  ForEach for_each_;
  ByChannel<std::shared_ptr<store::PastVersion>> snapshot_;
  std::vector<FlatChanges> changes_;  ///< Kept for its memory.
  std::optional<Before> before_;
};

}  // namespace kestrel::sequencer
