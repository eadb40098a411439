// Delivers the log's entries in order. A watch makes that prompt, and reads by version make it complete.
#pragma once

#include <thread>

#include "server/etcd_log/log_layout.h"
#include "server/etcd_log/member_slot.h"

namespace kestrel::etcd_log {

class LogFollower {
 public:
  explicit LogFollower(MemberSlot& slot);

  /// As ReplicatedLog::follow.
  void follow(Version applied, LogListener* listener);

 private:
  void run(const std::stop_token& stop);
  void watch(EtcdClient& member, const std::stop_token& stop);
  /// Gives false for news that only a read can make sense of.
  bool hear(const EtcdClient& member, const etcd::KeyValue& news);
  /// Gives the number of entries delivered.
  std::size_t catch_up(EtcdClient& member, const std::stop_token& stop);
  std::optional<Version> wanted();
  bool deliver(const EtcdClient& member, Version version, ByteView entry);
  /// Stops following if the log has begun again, as after a restore.
  bool keeps_lineage(const LogHead& head);
  void conclude(Version next, const LogState& state);

  MemberSlot& slot_;
  bool pulsed_ = false;  ///< The thread's own.

  std::recursive_mutex mutex_;  ///< Held while the listener runs, and guards what follows.
  LogListener* listener_ = nullptr;
  Version applied_ = 0;
  Epoch told_epoch_ = 0;
  std::optional<Lineage> lineage_;
  std::atomic<bool> moved_ = false;  ///< follow() has been called since the last read.

  std::jthread thread_;
};

}  // namespace kestrel::etcd_log
