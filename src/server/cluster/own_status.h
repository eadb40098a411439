// A supervisor's core, shared between its loop and the threads that answer the others, and kept on its disk.
#pragma once

#include <atomic>
#include <mutex>

#include "server/cluster/cluster_settings.h"
#include "server/cluster/memory_file.h"
#include "server/cluster/promise_keeper.h"
#include "server/cluster/supervisor_core.h"
#include "server/etcd_log/etcd_client.h"

namespace kestrel::cluster {

/// What a command repeats until it is met.
struct Demand {
  std::atomic<bool> made = false;
  std::atomic<bool> met = false;

  bool make() {
    made = true;
    return met;
  }
};

class OwnStatus {
 public:
  /// Long enough to read a full log.
  static constexpr Duration kLongestStep = std::chrono::seconds(20);

  /// Holds the lock to the end of its statement, so that statement must make no other call that waits. It
  /// then stores the core's memory.
  class LockedCore {
   public:
    explicit LockedCore(OwnStatus& own) : lock_(own.mutex_), own_(own) {
      own.core_.note_disk(own.keeper_.disk());
    }
    LockedCore(const LockedCore&) = delete;
    LockedCore& operator=(const LockedCore&) = delete;
    ~LockedCore() { own_.memory_.set(own_.core_.memory()); }

    SupervisorCore* operator->() const { return &own_.core_; }

   private:
    std::scoped_lock<std::mutex> lock_;
    OwnStatus& own_;
  };

  OwnStatus(const ClusterSettings& settings, LogFolder& folder, PromiseKeeper& keeper);

  LockedCore core() { return LockedCore(*this); }
  [[nodiscard]] MemberStatus get();
  /// Null unless it votes.
  [[nodiscard]] std::shared_ptr<etcd_log::EtcdClient> voter();

  /// Logs each change.
  void describe(const std::string& description);
  /// Reads the disk again. Gives nothing unless it is surveyed.
  [[nodiscard]] std::optional<StoredLog> surveyed_log();

  /// These four are the core's, with what they need of the disk. A promise waits for the disk unless it
  /// `may_forget`, and throws if that fails.
  void stopped();
  bool promise(std::uint64_t stop, const Promise& promise, std::string_view seeder, bool may_forget = false);
  void prepare_to_vote();
  void voting(std::shared_ptr<etcd_log::EtcdClient> member, const etcd_log::LogState& log,
              const etcd_log::etcd::StatusResponse& raft, std::vector<Ancestor> history,
              std::uint32_t etcd_minor);

  /// The supervisor's loop calls this at each step, with the time that the step may take.
  void begin_step(Duration longest = kLongestStep);
  /// Whether a step is overdue, as on a disk that hangs. The server must then count as silent. Otherwise it
  /// would seem to vote or to start for ever, and its learner would keep every other server out.
  [[nodiscard]] bool hangs() const;

  /// A learner could not use the copy that this member sent.
  std::atomic<bool> copy_doubted = false;
  /// The member is to stop, and no other to start unless this is taken back. Met once the disk has been read.
  Demand stand_down;
  /// The server is to hand over its work.
  Demand leave;

 private:
  LogFolder& folder_;
  PromiseKeeper& keeper_;
  std::mutex mutex_;
  MemoryFile memory_;
  SupervisorCore core_;
  std::shared_ptr<etcd_log::EtcdClient> voter_;
  std::atomic<Instant> step_due_ = Instant::max();
};

}  // namespace kestrel::cluster
