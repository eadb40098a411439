// The two threads that wait for the disk, so that neither the receiver nor a caller has to.
#pragma once

#include "client/state_folder.h"
#include "client/station.h"

namespace kestrel::client {

/// Saves the floor whenever it is offered one, and then tells the core. Its arguments outlive it.
class FloorKeeper {
 public:
  FloorKeeper(Station& station, StateFolder& folder);

  /// Never blocks. Ignored while an earlier floor is being saved: the core asks again.
  void offer(const Remembered& remembered);

 private:
  void run(const std::stop_token& stop);

  Station& station_;
  StateFolder& folder_;
  std::mutex mutex_;
  std::condition_variable_any offered_;
  std::optional<Remembered> floor_;
  std::jthread thread_;
};

/// Saves the cache about every ten minutes, so that a crash does not cost a full reload.
std::jthread start_cache_keeper(Station& station, StateFolder& folder);

/// Throws past the deadline.
void write_cache(const TerminalCore& core, CheckedFileWriter& file, Instant deadline = Instant::max());

/// A duration from zero to `most`, different on every terminal.
Duration random_span(Duration most);

}  // namespace kestrel::client
