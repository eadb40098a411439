// Bounds etcd's memory, by putting small writes among large ones.
#pragma once

#include <thread>

#include "base/os/waits.h"
#include "server/etcd_log/member_slot.h"

namespace kestrel::etcd_log {

/// Every member keeps its last 5,000 to 6,000 writes in memory, however large, and no flag changes that.
/// Safe to call from any thread.
class LogThinner {
 public:
  /// The average size that writes are kept to, so that those in memory come to about 300 MB.
  static constexpr std::int64_t kBytesForWrite = 48 * std::int64_t{1024};
  /// So many go together, and share a sync.
  static constexpr std::int64_t kWritesAtOnce = 32;

  /// The slot must outlive it.
  explicit LogThinner(MemberSlot& slot);

  /// Call for each write of an append. It returns at once.
  void wrote(std::size_t bytes);

 private:
  void run(const std::stop_token& stop);
  /// Takes the share of one lot of small writes off the excess, if it is that large.
  bool take_lot();

  MemberSlot& slot_;
  std::mutex mutex_;
  std::int64_t excess_bytes_ = 0;
  os::Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace kestrel::etcd_log
