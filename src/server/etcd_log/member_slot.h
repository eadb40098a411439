// The member through which the log is reached. It is empty while this server has no member fit to use.
#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "server/etcd_log/etcd_client.h"

namespace kestrel::etcd_log {

class MemberSlot {
 public:
  /// Is told raft's term and a version that the member has applied, before the server learns of that version.
  using NoteApplied = std::function<void(std::uint64_t term, Version version)>;

  /// Waits until no crash and no one old disk can take back a version that the member has committed. False if
  /// the deadline comes first.
  using Secure =
      std::function<bool(EtcdClient& member, std::uint64_t term, Version version, Instant deadline)>;

  using NoteAppending = std::function<void(Version version)>;

  MemberSlot(NoteApplied note, Secure wait, NoteAppending announce)
      : note_applied(std::move(note)), secure(std::move(wait)), note_appending(std::move(announce)) {}

  const NoteApplied note_applied;
  const Secure secure;
  const NoteAppending note_appending;

  void set(std::shared_ptr<EtcdClient> member) {
    const std::scoped_lock lock(mutex_);
    member_ = std::move(member);
    filled_.notify_all();
  }

  /// Null if the slot stays empty for that long. A damaged member is as good as none.
  std::shared_ptr<EtcdClient> await(Duration timeout) {
    std::unique_lock lock(mutex_);
    const auto is_fit = [&] { return member_ != nullptr && damaged_.lock() != member_; };
    return filled_.wait_for(lock, timeout, is_fit) ? member_ : nullptr;
  }

  /// Something damaged has been read from the member, so that it must be replaced.
  void report_damage(const std::shared_ptr<EtcdClient>& member) {
    const std::scoped_lock lock(mutex_);
    damaged_ = member;
  }
  [[nodiscard]] bool holds_damage() {
    const std::scoped_lock lock(mutex_);
    return member_ != nullptr && damaged_.lock() == member_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable filled_;
  std::shared_ptr<EtcdClient> member_;
  std::weak_ptr<EtcdClient> damaged_;
};

}  // namespace kestrel::etcd_log
