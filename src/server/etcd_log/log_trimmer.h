// Trims the log on a thread of its own, so that appends do not wait for it.
#pragma once

#include <atomic>
#include <thread>

#include "base/os/waits.h"
#include "server/etcd_log/replicated_log.h"

namespace kestrel::etcd_log {

/// Safe to call from any thread.
class LogTrimmer {
 public:
  /// It notes in `trimmed` how far it has got. Both must outlive it.
  LogTrimmer(ReplicatedLog& log, std::atomic<Version>& trimmed);

  /// Returns at once. A trim that fails is not repeated, since the next one covers it.
  void trim(Version version);

 private:
  void run(const std::stop_token& stop);

  ReplicatedLog& log_;
  std::atomic<Version>& trimmed_;
  std::atomic<Version> wanted_ = 0;
  os::Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace kestrel::etcd_log
