// The rule for old and empty disks, without I/O: what one supervisor does next, given what all have said.
// model/ checks the same rule, and README.md explains it.
#pragma once

#include "server/cluster/member_status.h"

namespace kestrel::cluster {

struct Decision {
  enum class Action : std::uint8_t {
    kWait,
    kStop,    ///< Kill the member.
    kJoin,    ///< Through `sponsor`: remove the old member, add a learner, catch up, and be promoted.
    kSurvey,  ///< Read the disk.
    kSeed,    ///< Get `promise` from `promisers`, then start a new generation from `sponsor`'s log.
  };

  Action action = Action::kWait;
  std::string reason;  ///< For the operator.
  std::size_t sponsor = 0;
  Promise promise;
  bool holds_on = false;  ///< For its status.
  bool awaits_silent = false;
  std::vector<std::size_t> promisers;  ///< Filled in by the core: those that a seed asks, in order.
};

/// Of the servers that answer, the one from whose disk a recovery would lose least. Nothing while one of them
/// runs a member, has yet to read its disk or has a damaged log, or if none has a log.
std::optional<std::size_t> best_disk(const MemberStatuses& statuses);

/// The first of equals.
std::optional<std::size_t> best_log(const MemberStatuses& statuses);

/// Whether so many of those voters have stopped their members that the rest can never write again, or only
/// with silent ones that a seed can do without.
bool has_lost_quorum_for_good(const Voters& voters, Generation generation, const MemberStatuses& statuses);

/// Which acknowledged updates the best log of those that answer may lack.
enum class Loss : std::uint8_t {
  kNone,     ///< The others could commit nothing without them.
  kIfAlone,  ///< Only what the other site acknowledged while its log said that this one was off.
  kAny,      ///< A log of this site is missing, or there are traces of a later one.
  /// The log began with an earlier `survive`, or is only a permit. It cannot show what was given up for it.
  kEarlier,
};
/// Those that answer have read their disks, and are all of `site`. It takes their disks for current ones.
Loss loss_without_the_silent(const MemberStatuses& statuses, ServerSet site);

class DiskRule {
 public:
  /// Writes fail everywhere for this long before members are stopped for a new seed.
  static constexpr Duration kOutagePatience = std::chrono::milliseconds(500);
  /// Writes fail here alone for this long before the member is replaced.
  static constexpr Duration kLaggingPatience = std::chrono::seconds(5);
  /// etcd takes one learner at a time. A supervisor gives way to others for this long.
  static constexpr Duration kTurnPatience = std::chrono::seconds(8);
  /// With a slow disk, it does for this long.
  static constexpr Duration kSlowTurnPatience = std::chrono::seconds(30);
  /// etcd gives up a clogged link by itself within this long.
  static constexpr Duration kClogPatience = std::chrono::seconds(15);

  DiskRule(std::vector<std::string> names, std::size_t self) : names_(std::move(names)), self_(self) {}

  /// `statuses` holds this supervisor's own, whose phase is not kStarting.
  Decision decide(const MemberStatuses& statuses, Instant now);

 private:
  enum class Trouble : std::uint8_t { kNone, kOutage, kLagging, kNotOurTurn, kClogged };

  Decision decide_voting(const MemberStatuses& statuses, Instant now);
  Decision decide_joining(const MemberStatuses& statuses, Instant now);
  Decision decide_outage(const MemberStatuses& statuses, Instant now);
  [[nodiscard]] Decision decide_seeding(const MemberStatuses& statuses) const;
  [[nodiscard]] std::optional<Decision> wait_for_missing_logs(const MemberStatuses& statuses,
                                                              std::size_t best) const;
  [[nodiscard]] std::optional<Decision> wait_for_unproven_disks(const MemberStatuses& statuses,
                                                                std::size_t best) const;
  [[nodiscard]] std::optional<Decision> wait_for_later_updates(const MemberStatuses& statuses,
                                                               std::size_t best) const;
  [[nodiscard]] std::string remedy_for_unproven(ServerSet lost, ServerSet silent) const;
  /// How long this trouble has been seen in every decision.
  Duration endure(Trouble trouble, Instant now);
  [[nodiscard]] std::string names_of(ServerSet servers, std::string_view separator = ", ") const;
  [[nodiscard]] Decision wait_for(ServerSet servers, std::string_view what) const;
  [[nodiscard]] Decision wait_for_answers(ServerSet silent) const;

  std::vector<std::string> names_;
  std::size_t self_;
  Trouble trouble_ = Trouble::kNone;
  Trouble last_trouble_ = Trouble::kNone;
  Instant troubled_since_;
};

}  // namespace kestrel::cluster
