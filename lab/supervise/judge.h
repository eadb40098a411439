// Acknowledges writes as the servers do, and holds each seed and each stop against what really happened.
#pragma once

#include "lab/supervise/world.h"

namespace kestrel::lab::supervise {

/// A status that asks for an operator.
enum class Stop : std::uint8_t {
  kNoLog,         ///< "no server has a log"
  kLostLogs,      ///< "have lost their logs", or "can remember later updates"
  kTwoHistories,  ///< "two histories"
  kUnprovenDisk   ///< "if the disk of a is an old copy"
};

class Judge {
 public:
  explicit Judge(const World& world) : world_(world), claims_(world.size()) {}

  /// A write is acknowledged once a majority of the servers have applied it from an open log.
  void acknowledge();
  void see_air(const std::shared_ptr<const Seed>& seed, const Receipt& write);
  void see_seed(const std::shared_ptr<const Seed>& seed, const cluster::MemberStatuses& statuses);
  /// Gives the stop that every server names, if they all ask for an operator.
  [[nodiscard]] std::optional<Stop> stop() const;
  /// Whether the known issues, or the promises' assumptions, have that stop after what befell the disks.
  [[nodiscard]] bool allows(Stop stop) const;
  /// Whether every server votes in an open log, and has applied that version and all that was acknowledged.
  [[nodiscard]] bool all_hold(Version version) const;
  [[nodiscard]] std::size_t count(Machine::Harm harm) const;

  [[nodiscard]] Version acknowledged() const { return last_.version; }
  /// Empty while no promise is broken.
  [[nodiscard]] const std::string& violation() const { return violation_; }
  /// Writes are gone, and the disks were as a power cut would have left them.
  [[nodiscard]] bool lost_unknowably() const { return lost_unknowably_; }

 private:
  struct Claim {
    std::shared_ptr<const Seed> seed;
    Version held = 0;
  };

  [[nodiscard]] bool is_open(std::size_t server) const;
  [[nodiscard]] bool is_like_a_power_cut(const cluster::MemberStatuses& statuses) const;

  const World& world_;
  std::vector<Claim> claims_;
  Receipt last_;
  Receipt committed_;  ///< The last that any server has applied from an open log.
  Receipt aired_;
  std::shared_ptr<const Seed> latest_seed_;
  std::map<cluster::Generation, std::shared_ptr<const Seed>> opened_;
  std::string violation_;
  bool lost_unknowably_ = false;
  bool may_hide_a_generation_ = false;  ///< A seed has gone on beside a copy and an empty disk.
  bool may_have_forked_ = false;  ///< That, or a copy has hidden a commit that only a silent server holds.
};

}  // namespace kestrel::lab::supervise
