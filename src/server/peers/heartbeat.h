// What each server tells the others about itself, several times a second.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "base/os/waits.h"
#include "format/repair/heard_rows.h"
#include "server/failover/reach.h"
#include "server/failover/survey.h"
#include "server/peers/air_rank.h"
#include "server/peers/heartbeat_gaps.h"
#include "server/sequencer/delivery_watermark.h"

namespace kestrel::peers {

struct Heartbeat {
  std::string name;
  Lineage lineage = 0;
  bool ready = false;  ///< Caught up, and willing to broadcast.
  bool disk_full = false;
  failover::Reach reach;
  sequencer::Watermarks watermarks;
  ByChannel<Version> newest_heard{};
  std::vector<repair::HeardRows> heard_rows;
  std::map<std::uint64_t, std::uint64_t> heard_keys;  ///< As seats::KeyTally::heard.
  Duration monitor_lag{};                             ///< Since its monitor last looked at the air.
  std::optional<Version> checkpoint;  ///< The newest that this process has written or read back whole.
  std::uint32_t key_serial = 0;       ///< Of the newest signing key that it holds.
  AirRank highest_air;
  FeedTime wall;
  std::optional<FeedTime> feed_time;
  std::uint64_t listed_publishers = 0;  ///< A digest of those in its settings.
  bool broadcasting = false;            ///< It believes so, and its member of the log is running.
  Duration commit_time{};               ///< Of a small write through that member, lately.
  Duration commit_time_age{};           ///< Since the last such write began.
  bool synchronised = false;            ///< The kernel's word on `wall`.
  SetBack set_back{};                   ///< Of `feed_time`.
  bool catching_up = false;             ///< It reaches the log, and needs the entries after some checkpoint.
  std::uint64_t log_memory_bytes = 0;   ///< Of its member.
  Version applied = 0;                  ///< Its disk holds the log this far. Zero until it has caught up.
  failover::Survey survey;
  Version saved = 0;               ///< It knows that enough servers hold the log this far.
  std::uint64_t origin = 0;        ///< By which entries name its batches.
  ByChannel<Version> delivered{};  ///< It knows that every destination has vouched for the air this far.
  Duration apply_time{};           ///< Of an entry, lately.

  // These are not sent. Peers fills them in.
  Duration age{};
  Duration longest_gap{};      ///< Between two of its heartbeats, lately.
  bool answers_knock = false;  ///< It has fallen silent since this one, but its process is still there.

  bool operator==(const Heartbeat&) const = default;
};

Bytes encode_heartbeat(const Heartbeat& heartbeat);
/// Throws FormatError.
Heartbeat decode_heartbeat(ByteView bytes);

/// The other servers' latest heartbeats. Safe to call from any thread.
class Peers {
 public:
  void receive(Heartbeat heartbeat, Instant now);
  /// Those that are recent, with their clocks moved on to `now`.
  [[nodiscard]] std::vector<Heartbeat> live(Instant now) const;
  [[nodiscard]] std::optional<Instant> last_heard(const std::string& server) const;
  /// For a knock that was made after that server's heartbeat of the time `heard`, and before its next.
  void note_knock(const std::string& server, Instant heard, bool is_answered);
  /// For when there is news for that server. It lasts as long as this object.
  os::Wakeup& wakeup_for(const std::string& server);
  /// There is news for each server whose origin passes that test.
  void wake_origins(const std::function<bool(std::uint64_t)>& test);

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::pair<Heartbeat, Instant>> latest_;
  std::map<std::string, HeartbeatGaps> gaps_;
  std::map<std::string, os::Wakeup> wakeups_;
};

}  // namespace kestrel::peers
