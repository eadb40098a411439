// What a supervisor tells the others about itself.
#pragma once

#include <bitset>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "server/cluster/memory.h"

namespace kestrel::cluster {

/// Of a feed that succeeds no other.
inline constexpr Lineage kFirstLineage = 1;

/// How far a log on a disk has come. A permit that begins a history is generation 0.
struct LogPosition {
  Lineage lineage = 0;  ///< Of the permit with which the log began.
  Generation generation = 0;
  std::uint64_t term = 0;   ///< Of the last raft entry, committed or not.
  std::uint64_t index = 0;  ///< Likewise.
  Version head = 0;
  Lineage branch = 0;       ///< The lineage that this generation has on air.
  std::uint64_t bytes = 0;  ///< Of its keys and values.
  LineageName name = 0;     ///< Of `branch`.

  /// Within a term the head rises with the index, so a log whose head is too low for its index loses.
  [[nodiscard]] auto rank() const { return std::tuple(lineage, generation, term, head, index); }
};

/// A state that a server's checkpoint holds, and which was therefore committed.
struct Checkpointed {
  Lineage lineage = 0;
  Version version = 0;

  auto operator<=>(const Checkpointed&) const = default;
};

/// By each server's place in the list.
using ServerSet = std::bitset<config::kMostServers>;

/// Empty if unknown.
struct Voters {
  ServerSet latest;
  ServerSet earlier;           ///< Before the last change, unless that is known to have taken effect.
  bool pending = false;        ///< That change is not known to be committed.
  std::uint32_t unlisted = 0;  ///< How many more there are, whom the list no longer names.
};

/// What a disk holds besides its best log, and which can show that the best of all logs must not go on.
struct Traces {
  Checkpointed checkpointed;  ///< The newest.
  LineageRank heard;          ///< The latest that the server has heard on the air.
  ServerSet permitted;        ///< Those that were given the permit which it has yet to spend.
  Landmark served;            ///< The last in a log that has opened here.
  std::array<Version, config::kMostServers> held{};  ///< By each server's disk, as its best log has noted.
  std::uint32_t seeded_for = 0;  ///< How many servers were listed when that log's generation began.
};

enum class Phase : std::uint8_t {
  kStopped,   ///< No member runs. The one that ran before will never run again.
  kSurveyed,  ///< The same, and the disk has been read.
  kStarting,  ///< Seeding a generation, or catching up as a learner.
  kVoting,
};

/// What a supervisor has agreed to, on its disk.
struct Promise {
  Generation generation = 0;  ///< No seed may use this number again, or a lower one.
  Lineage founding = 0;       ///< It saw this lineage begin, and has never voted since. It has lost nothing.

  bool operator==(const Promise&) const = default;
};

/// How a disk took the last write of its promise.
enum class Disk : std::uint8_t {
  kSound,
  kSlow,
  kUnwritable,  ///< The write failed or hangs. Its log can still be read, and its promise may be forgotten.
};

struct MemberStatus {
  Phase phase = Phase::kStopped;
  bool writes = false;     ///< It votes, and its last write committed.
  Lineage lineage = 0;     ///< The origin of the log that it votes in, or else the highest on its disk.
  std::uint64_t stop = 0;  ///< Drawn afresh whenever the supervisor starts, or its member stops.
  Promise promise;
  std::optional<LogPosition> position;  ///< Once surveyed: the best on its disk.
  std::string description;
  bool clogged = false;  ///< Removing a member now could freeze this one: see clogged_links.h.
  bool follows = false;  ///< Another member is etcd's leader.
  /// It votes, and has not yet found that every server answers and none can write.
  bool holds_on = false;
  Voters voters;                 ///< Once surveyed, by that log. While it leads or fails, by its member.
  std::uint32_t etcd_minor = 0;  ///< Its member runs this etcd 3.x.
  bool excused =
      false;  ///< It is silent, and the operator vouches that it is off. It counts as an empty disk.
  std::uint64_t room = UINT64_MAX;  ///< While no member runs: the free bytes on its disk.
  Traces traces;                    ///< Once surveyed.
  /// While it votes: its member holds a damaged entry, and leaves once it can be spared. Once surveyed: its
  /// disk has a log that only a recovery may use, and which may go beyond `position`.
  bool damaged = false;
  FeedTime clock;  ///< Its wall clock's reading.
  Disk disk = Disk::kSound;
  bool restored = false;  ///< `lineage` is that of a restore whose log it has yet to open.
  Lineage branch = 0;     ///< While it votes: the lineage that its log has on air.
  Lineage reached = 0;    ///< The origin of the last restore that gave this very disk its permit.
  /// Once surveyed: this very process voted with the log at `position`, so that is no old copy.
  bool unbroken = false;
  config::ServerList list;         ///< The latest that it knows. It numbers `voters`.
  bool list_stored = true;         ///< It will start again with that list.
  config::ServerList logged_list;  ///< Once surveyed: the one in its log, which may not be committed.
  Version trimmed = 0;             ///< While it writes: its log has the entries after this one.
  bool stopping = false;           ///< It is about to stop, and could not join again beside a silent voter.
  bool slow_link = false;          ///< Its link has held up a copy of the log, and it has not voted since.
  std::vector<std::string> servers_off;  ///< While it writes: as its log has them.
  std::set<std::string> revoked;         ///< The serials of the certificates that it refuses.
  Landmark aired;                        ///< The last that it has heard of, on the air or in a heartbeat.
  std::string serial;                    ///< Of its own certificate.
  bool refuses_asker = false;            ///< The asker's certificate is revoked, so little else is filled in.
  bool dismisses_asker = false;          ///< It also has a later list than the asker's.
  LineageName served_name = 0;           ///< Of the last log that has opened on its disk.
  /// While it votes, or once surveyed: the latest lineages of that log, with its own last.
  std::vector<Ancestor> history;
  /// While its member runs, or once surveyed if its disk holds all of it. Only what the rule reads is sent.
  std::optional<Memory> memory;
  Commit told;             ///< By its memory, whatever has become of its disk.
  bool disproved = false;  ///< Once surveyed: its server remembers a later version than its disk holds.
  std::optional<std::size_t> heard_through;  ///< Not sent. The server that passed this on, across a cut link.

  /// In which it last voted, or zero without a memory.
  [[nodiscard]] Generation generation() const { return memory ? memory->generation : 0; }
};

/// By each server's place in the list. Empty where a supervisor did not answer.
using MemberStatuses = std::vector<std::optional<MemberStatus>>;

inline bool runs_member(const MemberStatus& status) {
  return status.phase == Phase::kStarting || status.phase == Phase::kVoting;
}

/// Only `kestrel recover` on that server can tell how far such a log goes.
inline bool has_damaged_log(const std::optional<MemberStatus>& status) {
  return status && status->phase == Phase::kSurveyed && status->damaged;
}

/// Whether all that it has of that history is the permit to begin it.
inline bool holds_permit(const std::optional<MemberStatus>& status, Lineage origin) {
  return status && status->position && status->position->lineage == origin &&
         status->position->generation == 0;
}

/// etcd allocates a whole write-ahead file of 64 MB before it does anything.
inline constexpr std::uint64_t kRoomToStart = 80'000'000;

constexpr std::size_t majority_of(std::size_t servers) { return servers / 2 + 1; }

}  // namespace kestrel::cluster
