// One publisher's unfinished batches: their sequence numbers, retries and outcomes. It owns no socket or
// clock.
#pragma once

#include <deque>
#include <functional>

#include "lab/bench/recording/events.h"

namespace kestrel::lab::publisher {

/// A batch that may have committed keeps its number and is sent until it is acknowledged. One that certainly
/// has not is sent again while it is young, and is otherwise given up, and those behind it close the hole.
class UnacknowledgedBatches {
 public:
  using Recorder = std::function<void(const recording::BatchEnded&)>;

  explicit UnacknowledgedBatches(Recorder record) : record_(std::move(record)) {}

  /// Takes the reply to KESTREL.OPEN, which must come before any batch is sent.
  void open(std::string run) { run_ = std::move(run); }
  [[nodiscard]] bool is_open() const { return !run_.empty(); }
  [[nodiscard]] bool empty() const { return batches_.empty(); }
  [[nodiscard]] bool full() const;
  [[nodiscard]] bool has_unsent() const { return !refused_ && sent_ < batches_.size(); }
  [[nodiscard]] bool awaits_reply() const { return answered_ < sent_; }
  /// A refusal has stopped the sending, and every reply is in. Call rewind() after a pause.
  [[nodiscard]] bool stalled() const { return refused_ && !awaits_reply(); }

  void add(recording::BatchEnded batch, std::string commands, std::size_t command_count);
  /// The RESP text of the next batches that may be sent now. It stops after a few hundred kilobytes.
  std::string take_unsent(recording::Time at);

  /// Counts a reply, and gives whether it is the one to an EXEC. One of the next two calls must then follow.
  bool next_reply_ends_batch();
  void acknowledged(std::uint64_t version, std::uint64_t position, recording::Time at);
  /// A `lasting` refusal would be given again, unless an earlier refusal was its cause.
  void refused(std::string_view reason, bool lasting);

  /// Starts again from the oldest batch. `maybe_heard` says that those without a reply may have arrived.
  void rewind(recording::Time at, bool maybe_heard);
  /// Records every batch that is left.
  void abandon(recording::Time at);

 private:
  struct Entry {
    recording::BatchEnded batch;
    std::string commands;
    std::size_t command_count = 0;
    bool in_doubt = false;
    bool hopeless = false;
  };

  void give_up_old_batches(recording::Time at);
  void end(Entry& entry, recording::BatchEnded::Outcome outcome, recording::Time at);

  std::string run_;
  Recorder record_;
  std::deque<Entry> batches_;
  std::size_t bytes_ = 0;
  std::uint64_t oldest_sequence_ = 1;
  std::size_t sent_ = 0;      ///< Of `batches_`, since the last rewind.
  std::size_t answered_ = 0;  ///< Of those. All were refused.
  std::size_t replies_ = 0;   ///< To the commands of the next batch.
  bool refused_ = false;
};

}  // namespace kestrel::lab::publisher
