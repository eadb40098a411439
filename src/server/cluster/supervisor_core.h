// What one supervisor knows of itself, and what it does next. It owns no socket, thread or clock.
// lab/supervise runs it against modelled disks and a modelled etcd.
#pragma once

#include <map>

#include "server/cluster/disk_rule.h"
#include "server/cluster/silent_voters.h"

namespace kestrel::cluster {

/// One voter would commit alone.
inline constexpr std::size_t kFewestVoters = 2;

/// What a log folder says before any log in it has been read. MemberStatus explains the fields.
struct DiskMarks {
  Lineage origin = 0;
  Lineage reached = 0;
  LineageName served_name = 0;
  bool restored = false;
};

/// What the logs on a disk hold.
struct Survey {
  std::optional<LogPosition> position;
  Voters voters;
  Traces traces;
  Lineage origin = 0;  ///< The highest of its logs, damaged ones included.
  config::ServerList logged_list;
  std::vector<Ancestor> history;
  bool damaged = false;
};

/// How long a new member waits for a sponsor that cannot write. A promotion that has been asked for may yet
/// commit, and a member that left then would take the quorum with it.
Duration patience_with(const std::optional<MemberStatus>& sponsor, bool promoting);

/// Whether the sponsor still writes in the generation in which it was `chosen`.
bool still_sponsors(const std::optional<MemberStatus>& sponsor, const MemberStatus& chosen);

/// Whether a version that those servers remember may air. One of them is then among any majority that could
/// seed on the proof of its memories. `voters` may be empty, and must otherwise be no older than the version.
bool may_air(ServerSet remembering, std::size_t servers, const Voters& voters);

/// Carry out each decision before asking for the next, and report its steps in the order of the calls below.
/// If a step fails, end the member and call stopped().
class SupervisorCore {
 public:
  /// `promised` is on the disk. Unless it `follows_lists`, its list of servers never changes.
  SupervisorCore(std::string name, const Promise& promised, bool follows_lists,
                 const Memory& remembered = {});

  [[nodiscard]] MemberStatus status() const;
  /// Store it after each call, and before acting on that call's outcome.
  [[nodiscard]] const Memory& memory() const { return memory_; }

  /// `statuses` are the others' answers. It completes them, and leaves those on which the decision rests.
  Decision decide(MemberStatuses& statuses, Instant now);
  /// Such calls wait for a dark machine, so they are not made while the rule can do without it.
  [[nodiscard]] bool asks_through_others() const { return asks_through_others_; }
  /// If so, no write is worth waiting for.
  [[nodiscard]] bool is_quorum_gone() const { return quorum_gone_; }
  /// Those that refuse this server's certificate tell it too little for a decision's reason to be true.
  [[nodiscard]] bool is_refused() const { return refused_; }
  /// Another server has said that this one has been removed or moved.
  [[nodiscard]] bool is_dismissed() const { return dismissed_; }

  /// No member runs. `stop` is drawn afresh.
  void stopped(const DiskMarks& marks, std::uint64_t stop, Instant now);
  void surveyed(Survey survey);
  /// Agrees if it has been stopped and has promised nothing since it reported `stop`, and the number is new.
  /// Store the status's promise before answering. An unknown `seeder` may be anybody.
  bool promise(std::uint64_t stop, const Promise& promise, std::string_view seeder);

  /// Call once the decision's `promisers` have agreed. Refuses if another seeder has obtained a later
  /// promise.
  bool begin_seeding(Generation generation);
  /// The seed has its log, so a failure from here until the log opens is this server's.
  void launch_seed() { seeds_ = true; }
  void begin_joining();
  /// Call before asking for the removal of its old member.
  void give_up_seat() { memory_.member = 0; }
  /// Whether a joiner may evict that learner, whose server has said this.
  bool is_abandoned(std::uint64_t learner, const std::optional<MemberStatus>& owner, Instant now);
  /// From here on its disk may hold acknowledged entries, so losing it is a loss. Store the status's promise
  /// before the member votes.
  void prepare_to_vote();
  void voting(const LogPosition& log, std::uint64_t member, std::vector<Ancestor> history,
              std::uint32_t etcd_minor);
  /// Its member has applied so much. Call before the server says that it holds a version.
  void reached(const Reach& reach);
  /// Call before asking for that server's promotion.
  void sponsor(std::string_view joiner) { trust(joiner, memory_.generation); }
  void warn(const Warning& warning);
  /// Refuses unless it votes in that log. A server that has stopped may have reported its memory already.
  bool remember(const Commit& commit);
  /// For a version that is not yet known to have committed, and so has no term.
  bool remember_if_applied(Commit commit) {
    commit.term = memory_.reach.term;
    return memory_.reach.head >= commit.version && remember(commit);
  }

  /// The outcome of a trial write. `voters` may be empty if it `follows`.
  void wrote(bool follows, const Voters& voters);
  void failed_to_write(const Voters& voters);
  /// A seeder commits alone. Nothing may be acknowledged, or even read, until a majority has joined it.
  [[nodiscard]] bool may_open(std::size_t voters) const;
  void opened();
  [[nodiscard]] bool is_open() const { return open_; }

  /// While this holds, its member leads an open log, and it should take silent servers off the voters.
  [[nodiscard]] bool calls_roll() const { return open_ && status_.writes && !status_.follows; }
  /// They are forgotten whenever that does not hold, since a server may come and go unseen meanwhile.
  SilentVoters& silent_voters() { return silent_voters_; }

  /// Takes back all that it has said by the numbers of the list before, so no seed under that gets its
  /// promise. `stop` is drawn afresh.
  void set_list(config::ServerList list, bool stored, std::uint64_t stop);
  void stored_list() { status_.list_stored = true; }
  /// Another supervisor has that list.
  void hear_of(const config::ServerList& list);
  /// The latest of those.
  [[nodiscard]] const config::ServerList& heard_list() const { return heard_list_; }
  /// Holds for half a minute, or until that server is heard or this one writes. False for an unknown name.
  bool excuse(std::string_view name, Instant now);

  /// Says whether that is a change.
  bool describe(const std::string& words) { return std::exchange(status_.description, words) != words; }
  void note_room(std::uint64_t bytes, Instant now);
  void note_disk(Disk disk) { status_.disk = disk; }
  void note_aired(const Landmark& aired) { status_.aired = std::max(status_.aired, aired); }
  void note_trimmed(Version trimmed) { status_.trimmed = trimmed; }
  void note_servers_off(std::vector<std::string> names) { status_.servers_off = std::move(names); }
  void note_slow_link() { status_.slow_link = true; }
  void note_stopping() { status_.stopping = true; }
  void note_damage(bool damaged) { status_.damaged = damaged; }

 private:
  void begin_start();
  void trust(std::string_view server, Generation generation);
  [[nodiscard]] bool is_disk_proved() const;
  [[nodiscard]] bool is_disk_disproved() const;
  void fill_in_excused(MemberStatuses& statuses, Instant now);
  std::string silence_other_lists(MemberStatuses& statuses) const;
  void check(const Decision& decision, const MemberStatuses& statuses) const;

  std::string name_;
  bool follows_lists_;
  std::size_t self_ = 0;
  MemberStatus status_;  ///< Without its memory.
  Memory memory_;
  DiskRule rule_{{}, 0};
  SilentVoters silent_voters_;
  config::ServerList heard_list_;
  std::map<std::size_t, Instant> excused_until_;
  Generation voted_in_ = 0;  ///< By its last member. Zero once it has begun to start another.
  bool seeds_ = false;       ///< The member began as a seeder.
  bool open_ = false;        ///< The server has been given the member.
  bool asks_through_others_ = false;
  bool quorum_gone_ = false;
  bool refused_ = false;
  bool dismissed_ = false;
  std::optional<Instant> seed_failed_at_;
  std::uint64_t silent_learner_ = 0;
  Instant learner_silent_since_;
};

}  // namespace kestrel::cluster
