// A supervisor's own status, shared between its loop and the threads that answer the others.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "server/cluster/member_removal.h"
#include "server/cluster/promise_keeper.h"
#include "server/etcd_log/etcd_client.h"

namespace kestrel::cluster {

class OwnStatus {
 public:
  /// Long enough to read a full log.
  static constexpr Duration kLongestStep = std::chrono::seconds(20);

  OwnStatus(LogFolder& folder, PromiseKeeper& keeper);

  [[nodiscard]] MemberStatus get() const;
  /// Null unless it votes.
  [[nodiscard]] std::shared_ptr<etcd_log::EtcdClient> voter() const;

  MemberRemoval& removal() { return removal_; }

  /// Logs each change.
  void describe(const std::string& description);
  void stopped();
  /// Keeps the later.
  void note_aired(const Landmark& aired);
  /// Call just before surveyed() or voting().
  void note_history(std::vector<Ancestor> history);
  /// `origin` is the highest of its logs, damaged ones included.
  void surveyed(const std::optional<LogPosition>& position, const Voters& voters = {},
                const Traces& traces = {}, Lineage origin = 0, const config::ServerList& logged_list = {});
  /// Reads the disk again. Gives nothing unless it is surveyed.
  [[nodiscard]] std::optional<StoredLog> surveyed_log() const;
  void note_room(std::uint64_t bytes);
  /// Agrees if it has been stopped ever since it reported `stop` and the number is new. Unless it
  /// `may_forget`, it waits for its disk, and throws if that fails.
  bool promise(std::uint64_t stop, const Promise& promise, bool may_forget = false);
  /// Refuses if another seeder has obtained a later promise.
  bool begin_seeding(Generation generation);
  void joining();
  /// The supervisor's loop calls this at each step, with the time that the step may take.
  void begin_step(Duration longest = kLongestStep);
  /// Whether a step is overdue, as on a disk that hangs. The server must then count as silent. Otherwise it
  /// would seem to vote or to start for ever, and its learner would keep every other server out.
  [[nodiscard]] bool hangs() const;
  /// From here on its disk may hold acknowledged entries, so losing it is a loss.
  void prepare_to_vote();
  void voting(std::shared_ptr<etcd_log::EtcdClient> member, const etcd_log::LogState& log,
              std::uint32_t etcd_minor);
  void wrote(bool follows, const Voters& voters = {});
  void note_trimmed(Version trimmed);
  void failed_to_write(const Voters& voters);
  void hold_on(bool holds_on);
  void note_servers_off(std::vector<std::string> names);
  void note_slow_link() { slow_link_ = true; }
  void note_stopping();
  void note_damage(bool damaged);
  /// A learner could not use the copy that this member sent.
  void doubt_copy() { copy_doubted_ = true; }
  /// Whether that has happened since the last call.
  bool take_doubt() { return copy_doubted_.exchange(false); }

  /// Has the member stop, and no other start before the server does. Says whether that has happened, and the
  /// disk has been read.
  bool ask_to_stand_down() {
    must_stand_down_ = true;
    return stood_down_;
  }
  [[nodiscard]] bool must_stand_down() const { return must_stand_down_; }
  void stood_down() { stood_down_ = true; }

  /// Takes back all that it has said by the numbers of the list before, so no seed under that gets its
  /// promise.
  void set_list(config::ServerList list, bool stored);
  void stored_list();
  /// Another supervisor has that list.
  void hear_of(const config::ServerList& list);
  /// The latest of those.
  [[nodiscard]] config::ServerList heard_list() const;

  /// Has the server hand over its work. Says whether it has.
  bool ask_to_leave() {
    must_leave_ = true;
    return has_left_;
  }
  [[nodiscard]] bool must_leave() const { return must_leave_; }
  void left() { has_left_ = true; }

  /// Holds for half a minute, or until that server is heard or this one writes. False for an unknown name.
  bool excuse(std::string_view name, Instant now);
  /// Fills in this supervisor's status, and those of the excused.
  void complete(MemberStatuses& statuses, std::size_t self, Instant now);

 private:
  LogFolder& folder_;
  PromiseKeeper& keeper_;
  MemberRemoval removal_;
  mutable std::mutex mutex_;
  MemberStatus status_;
  Generation voted_in_ = 0;  ///< By its last member. Zero once it has begun to start another.
  std::atomic<bool> slow_link_ = false;
  std::atomic<bool> copy_doubted_ = false;
  std::atomic<bool> must_stand_down_ = false;
  std::atomic<bool> stood_down_ = false;
  std::atomic<bool> must_leave_ = false;
  std::atomic<bool> has_left_ = false;
  config::ServerList heard_list_;
  std::atomic<Instant> step_due_ = Instant::max();
  std::map<std::size_t, Instant> excused_until_;
  std::shared_ptr<etcd_log::EtcdClient> voter_;
};

}  // namespace kestrel::cluster
