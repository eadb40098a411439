// Keeps a supervisor's promise on its disk, and learns from those writes what the disk is fit for. It writes
// on a thread of its own, so a disk that hangs holds up nobody who does not need it.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "server/cluster/log_folder.h"

namespace kestrel::cluster {

class PromiseKeeper {
 public:
  /// Numbers the writes that have been asked for.
  using Ticket = std::uint64_t;

  /// A write is two syncs. A member on a slower disk hardly passes for one that can write.
  static constexpr Duration kSlowWrite = std::chrono::milliseconds(500);
  /// A seeder waits little longer for a promise.
  static constexpr Duration kLongestWrite = std::chrono::milliseconds(2500);

  explicit PromiseKeeper(LogFolder& folder);

  [[nodiscard]] Promise get() const;
  /// Whether it found the file damaged at its start, and has stored no promise since.
  [[nodiscard]] bool has_forgotten() const;
  [[nodiscard]] Disk disk() const;
  /// By the last write.
  [[nodiscard]] Duration sync_time() const;

  /// Holds at once, and reaches the disk as soon as that takes it.
  Ticket set(const Promise& promise);
  /// Throws std::runtime_error if the disk did not take that promise or a later one.
  void await_stored(Ticket ticket);

  /// Writes the promise again, to see how that goes.
  void try_disk();
  /// Waits for the writes so far, but not for over `kLongestWrite`.
  void await_trial();

 private:
  void run(const std::stop_token& stop);
  [[nodiscard]] bool is_on_disk(const Promise& promise) const;
  void write(std::unique_lock<std::mutex>& lock);

  LogFolder& folder_;
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  Promise promise_;
  bool forgotten_;
  Ticket asked_ = 0;
  Ticket tried_ = 0;
  std::string failure_;  ///< Of the last write.
  Duration took_{};      ///< Likewise.
  std::optional<Instant> writing_since_;
  std::jthread thread_;
};

}  // namespace kestrel::cluster
