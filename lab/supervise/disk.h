// A server's log folder, as far as its supervisor reads it: a promise, a permit and the logs of its members.
#pragma once

#include <memory>

#include "server/cluster/supervisor_core.h"

namespace kestrel::lab::supervise {

using MemberId = std::uint64_t;

/// One of raft's.
struct Entry {
  enum class Kind : std::uint8_t { kBlank, kWrite, kHeld, kAdd, kPromote, kRemove };

  Kind kind = Kind::kBlank;
  std::uint64_t value = 0;  ///< A write's own number, the version that `server` holds, or a member.
  std::size_t server = 0;
  std::uint64_t term = 0;

  [[nodiscard]] bool changes_members() const { return kind >= Kind::kAdd; }
};

struct Seat {
  MemberId member = 0;
  std::size_t server = 0;
  bool votes = false;
};

/// A version, with the number of the write that it took. Two logs that agree on it agree on all before it.
struct Receipt {
  Version version = 0;
  std::uint64_t write = 0;
};

/// What entries add up to.
struct Contents {
  std::vector<std::uint64_t> writes;  ///< One for each version.
  std::array<Version, config::kMostServers> held{};
  std::vector<Seat> seats;

  void apply(const Entry& entry);
  [[nodiscard]] bool holds(const Receipt& receipt) const;
  [[nodiscard]] cluster::ServerSet voters() const;
  /// Null if it has none.
  [[nodiscard]] const Seat* seat_of(MemberId member) const;
};

/// How one etcd cluster began.
struct Seed {
  cluster::Generation generation = 0;
  std::vector<Ancestor> history;  ///< The last is its own lineage.
  Contents contents;
};

/// One member's folder.
struct MemberLog {
  std::shared_ptr<const Seed> seed;
  std::vector<Entry> entries;  ///< Without any, it is no log.
  std::size_t committed = 0;   ///< As the disk has it, which hears of a commit only with the next entry.
  bool opened = false;

  /// After so many entries.
  [[nodiscard]] Contents contents(std::size_t count = SIZE_MAX) const;
  [[nodiscard]] cluster::LogPosition position() const;
  [[nodiscard]] cluster::Voters voters() const;
};

struct Disk {
  cluster::Promise promise;
  bool has_permit = false;
  std::optional<MemberLog> kept;    ///< The best of its earlier members' logs.
  std::optional<MemberLog> newest;  ///< Of the member that runs, or that ran last.

  /// Null if it has only a permit, or nothing.
  [[nodiscard]] const MemberLog* best_log() const;
  [[nodiscard]] cluster::DiskMarks marks() const;
  [[nodiscard]] cluster::Survey survey(std::size_t servers) const;
  void make_member_folder(std::shared_ptr<const Seed> seed);
  /// The newest log has opened, so the rest can go.
  void keep_only_newest();
  /// Becomes the oldest copy of itself that has all of that memory.
  void fall_back_to(const cluster::Memory& memory);

 private:
  [[nodiscard]] const MemberLog* served_log() const;
};

}  // namespace kestrel::lab::supervise
