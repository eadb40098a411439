// The two threads that wait for the disk, so that neither the receiver nor a caller has to.
#pragma once

#include "terminal/runtime/shared_state.h"
#include "terminal/runtime/state_folder.h"

namespace kestrel::runtime {

/// Saves the floor whenever it is offered one, and then tells the core. Its arguments outlive it.
class FloorPersister {
 public:
  FloorPersister(SharedState& state, StateFolder& folder);

  /// Never blocks. Ignored while an earlier floor is being saved: the core asks again.
  void offer(const core::Remembered& remembered);
  /// The same thread saves what the seat has learnt. This never blocks either, and the latest counts.
  void offer_learnt(Bytes learnt);

 private:
  void run(const std::stop_token& stop);

  SharedState& state_;
  StateFolder& folder_;
  std::mutex mutex_;
  std::condition_variable_any offered_;
  std::optional<core::Remembered> floor_;
  Bytes learnt_;
  std::jthread thread_;
};

/// Saves the cache about every ten minutes, so that a crash does not cost a full reload.
std::jthread start_cache_persister(SharedState& state, StateFolder& folder);

/// Throws past the deadline.
void write_cache(const core::TerminalCore& core, os::CheckedFileWriter& file,
                 Instant deadline = Instant::max());

/// A duration from zero to `most`, different on every terminal.
Duration random_span(Duration most);

}  // namespace kestrel::runtime
