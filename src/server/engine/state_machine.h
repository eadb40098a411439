// This server's copy of the committed state. Every server applies the same entries to it.
#pragma once

#include <atomic>
#include <shared_mutex>

#include "base/record/assert.h"
#include "server/sequencer/committed_state.h"
#include "server/uplink/transmitter.h"

namespace kestrel::engine {

/// One thread changes it and may use all of it. Other threads may call read(), schema(), seats(),
/// is_frozen() and write_ahead() alone.
class StateMachine {
 public:
  /// `on_seats` is told of each revision of the seats, as the transmitter is.
  StateMachine(uplink::Transmitter& transmitter, ForEach for_each,
               std::function<void(const seats::SeatState&)> on_seats = nullptr)
      : transmitter_(transmitter), for_each_(std::move(for_each)), on_seats_(std::move(on_seats)) {}
  ~StateMachine() { clear(); }
  StateMachine(const StateMachine&) = delete;
  StateMachine& operator=(const StateMachine&) = delete;

  void clear();
  /// Throws FormatError if the checkpoint's server state cannot be read.
  void install(checkpoint::Checkpoint checkpoint);
  /// Keeps the state, and the reports that can be replayed, as those of a lineage which has inherited them.
  void continue_as(const Descent& descent);
  /// The Broadcaster falls silent kTakeoverTimeout after `alive_at`, unless another entry follows.
  void apply(const sequencer::Entry& entry, Instant alive_at, std::vector<FlatChanges> decoded = {});
  /// For this server's own entry, as it goes to the log. Until apply() has been given that, or take_back()
  /// is called, the entry must stay where it is and nothing else here may be used.
  void expect(const sequencer::Entry& entry, std::vector<FlatChanges> decoded);
  /// Writes that entry before it has committed, unless it has been written. Its store(), loads() and
  /// retries() may then be read for planning, and apply() leaves them alone. Every other reader waits for the
  /// outcome.
  void write_ahead() noexcept;
  /// For an entry that may not have committed. Nobody may be planning on it, or about to.
  void take_back();
  [[nodiscard]] bool expects_entry() const { return expected_ != nullptr; }
  [[nodiscard]] std::vector<FlatChanges> take_spent_changes() { return state_->take_spent_changes(); }
  [[nodiscard]] checkpoint::Snapshot snapshot() { return state_->snapshot(); }

  [[nodiscard]] bool loaded() const { return state_ != nullptr; }
  [[nodiscard]] Lineage lineage() const { return state().lineage(); }
  [[nodiscard]] LineageName lineage_name() const { return state_->lineage_name(); }
  [[nodiscard]] Version version() const { return store().version(); }
  [[nodiscard]] FeedTime time() const { return state().time(); }
  /// Whether it is still at the checkpoint from which its lineage begins.
  [[nodiscard]] bool starts_lineage() const { return state().server_state().starts_lineage; }
  /// What the next stamp must pass. A new lineage starts time afresh, whatever the old one's last stamp was.
  [[nodiscard]] FeedTime time_floor() const { return starts_lineage() ? FeedTime() : time(); }
  /// The version of the checkpoint that was installed. Its report and earlier ones cannot be replayed.
  [[nodiscard]] Version base() const { return base_; }
  [[nodiscard]] const store::ChannelStores& store() const { return state().store(); }
  [[nodiscard]] const sequencer::RetryTable& retries() const { return state().server_state().retries; }
  /// With its times, which seats() has only as of the last revision.
  [[nodiscard]] const seats::SeatState& present_seats() const { return state().server_state().seats; }
  [[nodiscard]] const sequencer::Controls& controls() const { return state().server_state().controls; }
  [[nodiscard]] publishers::Silence silence_after(const sequencer::Entry& entry) const {
    return state().server_state().silence_after(entry);
  }
  [[nodiscard]] const std::vector<std::string>& silent_publishers() const {
    return state().server_state().silent_publishers;
  }

  /// Another thread may use it within read(), once that has given it a store.
  [[nodiscard]] const loads::LoadState& loads() const { return state().loads(); }

  /// Gives null if nothing is loaded.
  void read(const std::function<void(const store::ChannelStores*)>& reader) const;
  [[nodiscard]] std::shared_ptr<const Schema> schema() const;
  [[nodiscard]] seats::SeatState seats() const;
  [[nodiscard]] bool is_frozen() const { return is_frozen_; }

 private:
  [[nodiscard]] const sequencer::CommittedState& state() const {
    KESTREL_ASSERT(loaded());
    return *state_;
  }
  void publish_schema();
  void publish_seats();

  uplink::Transmitter& transmitter_;
  ForEach for_each_;
  std::function<void(const seats::SeatState&)> on_seats_;
  mutable std::shared_mutex store_mutex_;
  std::unique_ptr<sequencer::CommittedState> state_;
  Version base_ = 0;
  std::atomic<bool> is_frozen_ = false;  ///< As the controls have it.

  const sequencer::Entry* expected_ = nullptr;
  std::mutex ahead_mutex_;
  std::optional<std::vector<FlatChanges>> unwritten_;  ///< Of that entry. Under that mutex.

  mutable std::mutex schema_mutex_;
  std::shared_ptr<const Schema> schema_;
  seats::SeatState seats_;  ///< Under the same mutex.
};

}  // namespace kestrel::engine
