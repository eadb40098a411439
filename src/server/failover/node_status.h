// The engine's state, for the server's other threads to see.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/record/basics.h"
#include "base/record/by_channel.h"

namespace kestrel::failover {

enum class Role : std::uint8_t { kStarting, kCatchingUp, kStandby, kBroadcaster };

/// The stages of committing a version, which follow one another on one thread.
struct StageTimes {
  Duration planning{};
  Duration appending{};
  Duration applying{};
};

struct NodeStatus {
  Role role = Role::kStarting;
  bool leaving = false;
  /// Why terminals would ignore this server. It then neither sends, vouches nor answers.
  std::string barred;
  bool holding_back = false;  ///< Its key is later than the current one, and no majority holds it yet.
  std::uint32_t current_key_serial = 0;  ///< The highest that it knows to be committed or on air.
  Lineage lineage = 0;
  Epoch epoch = 0;
  std::string broadcaster;  ///< Of the last entry applied.
  Version version = 0;
  Version base = 0;  ///< The version of the checkpoint that it started from.
  Instant applied_at;
  Duration apply_time{};  ///< Of an entry, lately.
  std::size_t records = 0;
  std::vector<std::string> silent_publishers;
  std::optional<Duration> feed_offset;  ///< The feed clock less local time, once that is known.
  SetBack set_back{};                   ///< Of that clock.
  Duration stamp_lead{};                ///< Of the last entry applied.
  ByChannel<Duration> unheard_for{};
  Duration takeover_timeout{};
  bool asks_for_probes = false;
  std::string refusing;  ///< Why this server is barred, or as the broadcaster commits no batch.
  std::uint64_t takeovers = 0;
  std::uint64_t log_bytes = 0;
  StageTimes busy;  ///< In all, as the broadcaster.

  [[nodiscard]] bool ready() const { return role >= Role::kStandby && !leaving && barred.empty(); }
  [[nodiscard]] bool may_send() const { return ready() && !holding_back; }
  [[nodiscard]] std::optional<FeedTime> feed_time(Instant now) const {
    if (!feed_offset) return std::nullopt;
    return FeedTime(now.time_since_epoch() + *feed_offset);
  }
};

/// Safe to call from any thread.
class SharedNodeStatus {
 public:
  void set(const NodeStatus& status) {
    {
      const std::scoped_lock lock(mutex_);
      status_ = status;
    }
    changed_.notify_all();
  }

  [[nodiscard]] NodeStatus get() const {
    const std::scoped_lock lock(mutex_);
    return status_;
  }

  [[nodiscard]] Version version() const {
    const std::scoped_lock lock(mutex_);
    return status_.version;
  }
  [[nodiscard]] Role role() const {
    const std::scoped_lock lock(mutex_);
    return status_.role;
  }

  /// Says whether `wanted` came to hold in time.
  template <typename Condition>
  bool wait_for(Duration timeout, const Condition& wanted) const {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, timeout, [&] { return wanted(status_); });
  }

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  NodeStatus status_;
};

}  // namespace kestrel::failover
