#include "cluster/disk_rule.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace kestrel {

namespace {

using Action = Decision::Action;
using Heard = std::optional<Standing>;

Decision wait_for(std::string_view what, const std::vector<std::string>& names) {
  return {Action::kWait, fmt::format("no quorum: waiting for {} to {}", fmt::join(names, ", "), what)};
}

bool is_silent(const Heard& standing) { return !standing; }
bool can_write(const Heard& standing) { return standing && standing->writes; }
bool is_clogged(const Heard& standing) { return standing && standing->clogged; }

std::optional<std::size_t> goes_before(const Standings& standings, std::size_t self) {
  for (std::size_t server = 0; server < standings.size(); ++server) {
    const Heard& other = standings[server];
    if (!other || other->excused || other->phase == Phase::kVoting) continue;
    if (server < self || other->phase == Phase::kStarting) return server;
  }
  return std::nullopt;
}

/// The first of equals.
std::optional<std::size_t> best_log(const Standings& standings) {
  std::optional<std::size_t> best;
  for (std::size_t server = 0; server < standings.size(); ++server) {
    const auto& position = standings[server]->position;
    if (position && (!best || position->rank() > standings[*best]->position->rank())) best = server;
  }
  return best;
}

bool has_lost(const Standing& standing, const LogPosition& best) {
  if (best.generation == 0 || standing.promise.founding == best.lineage) return false;
  const auto& own = standing.position;
  return !own || own->lineage != best.lineage || own->generation == 0;
}

}  // namespace

template <typename Test>
std::vector<std::string> DiskRule::names_where(const Standings& standings, Test test) const {
  std::vector<std::string> names;
  for (std::size_t server = 0; server < standings.size(); ++server) {
    if (test(standings[server])) names.push_back(names_[server]);
  }
  return names;
}

Decision DiskRule::decide(const Standings& standings, Instant now) {
  last_trouble_ = std::exchange(trouble_, Trouble::kNone);
  if (standings[self_]->phase == Phase::kVoting) return decide_voting(standings, now);
  if (const auto sponsor = std::ranges::find_if(standings, can_write); sponsor != standings.end()) {
    return decide_joining(standings, sponsor - standings.begin(), now);
  }
  if (standings[self_]->phase == Phase::kStopped) return {Action::kSurvey, "no quorum: reading the disk"};
  return decide_seeding(standings);
}

Decision DiskRule::decide_voting(const Standings& standings, Instant now) {
  if (standings[self_]->writes) return {Action::kWait, "voting"};
  if (std::ranges::any_of(standings, can_write)) {
    const bool hopeless = endure(Trouble::kLagging, now) >= kLaggingPatience;
    return {hopeless ? Action::kStop : Action::kWait, "this member cannot write, though others can"};
  }
  // While anybody is silent no seed is possible, and a running member may yet regain its quorum.
  if (const auto silent = names_where(standings, is_silent); !silent.empty())
    return wait_for("answer", silent);
  const bool hopeless = endure(Trouble::kOutage, now) >= kOutagePatience;
  return {hopeless ? Action::kStop : Action::kWait, "no quorum: no member can write"};
}

Decision DiskRule::decide_joining(const Standings& standings, std::size_t sponsor, Instant now) {
  if (standings[sponsor]->lineage < standings[self_]->lineage) {
    return {Action::kWait, fmt::format("{} still runs an older lineage: stop every server, then start them",
                                       names_[sponsor])};
  }
  if (const auto clogged = names_where(standings, is_clogged); !clogged.empty()) {
    if (endure(Trouble::kClogged, now) < kClogPatience) {
      return {Action::kWait,
              fmt::format("waiting for {} to drop a dead connection", fmt::join(clogged, ", "))};
    }
  } else if (const auto first = goes_before(standings, self_)) {
    if (endure(Trouble::kNotOurTurn, now) < kTurnPatience) {
      return {Action::kWait, fmt::format("waiting for {} to join first", names_[*first])};
    }
  }
  return {Action::kJoin, "joining through " + names_[sponsor], sponsor};
}

Decision DiskRule::decide_seeding(const Standings& standings) const {
  if (const auto silent = names_where(standings, is_silent); !silent.empty())
    return wait_for("answer", silent);
  const auto busy = names_where(standings, [](const Heard& each) { return each->phase != Phase::kSurveyed; });
  if (!busy.empty()) return wait_for("start a log, or to stop", busy);

  const std::optional<std::size_t> best = best_log(standings);
  if (!best) return {Action::kWait, "no server has a log or a permit for one: see `kestrel recover`"};
  const LogPosition& position = *standings[*best]->position;
  const auto lost = names_where(standings, [&](const Heard& each) { return has_lost(*each, position); });
  if (lost.size() > 1) {
    return {Action::kWait, fmt::format("{} have lost their logs, so acknowledged updates may be gone: run "
                                       "`kestrel recover` on {}",
                                       fmt::join(lost, " and "), names_[*best])};
  }
  if (*best != self_) return wait_for("start from the best log", {names_[*best]});

  Promise promise{position.generation, position.generation == 0 ? position.lineage : 0};
  for (const Heard& each : standings)
    promise.generation = std::max(promise.generation, each->promise.generation);
  ++promise.generation;
  return {Action::kSeed,
          fmt::format("starting generation {} at version {}", promise.generation, position.head), self_,
          promise};
}

Duration DiskRule::endure(Trouble trouble, Instant now) {
  if (trouble != last_trouble_) troubled_since_ = now;
  trouble_ = trouble;
  return now - troubled_since_;
}

}  // namespace kestrel
