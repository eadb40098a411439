#include "lab/supervise/judge.h"

namespace kestrel::lab::supervise {
namespace {

std::optional<Stop> stop_named_by(const Machine& machine) {
  const auto says = [&](std::string_view words) {
    return machine.core && machine.core->status().description.find(words) != std::string::npos;
  };
  if (says("no server has a log")) return Stop::kNoLog;
  if (says("have lost their logs") || says("can remember later")) return Stop::kLostLogs;
  if (says("two histories")) return Stop::kTwoHistories;
  return says("is an old copy") ? std::optional(Stop::kUnprovenDisk) : std::nullopt;
}

bool disk_holds(const Machine& machine, const Receipt& write) {
  const MemberLog* log = machine.disk.best_log();
  return log != nullptr && log->contents().holds(write);
}

/// Only silent servers still have that write, and a copy passes for a current disk.
bool is_hidden_by_proved_copy(const World& world, const cluster::MemberStatuses& statuses,
                              const Receipt& write) {
  bool has_proved_copy = false;
  bool is_held = false;
  for (std::size_t server = 0; server < world.size(); ++server) {
    const Machine& machine = world.machines[server];
    if (statuses[server] && disk_holds(machine, write)) return false;
    is_held = is_held || disk_holds(machine, write);
    if (statuses[server] && statuses[server]->memory && machine.harm == Machine::Harm::kOld)
      has_proved_copy = true;
  }
  return has_proved_copy && is_held;
}

/// Its disk holds less than its own server remembers having applied.
bool is_known_to_be_old(const Machine& machine) {
  const cluster::Memory& memory = machine.core ? machine.core->memory() : machine.memory;
  const MemberLog* log = machine.disk.best_log();
  const cluster::LogPosition held = log != nullptr ? log->position() : cluster::LogPosition();
  return machine.harm == Machine::Harm::kOld &&
         std::pair(held.generation, held.head) < std::pair(memory.generation, memory.reach.head);
}

}  // namespace

bool Judge::is_open(std::size_t server) const {
  const Machine& machine = world_.machines[server];
  return world_.is_awake(server) && machine.member && machine.core->is_open();
}

std::size_t Judge::count(Machine::Harm harm) const {
  return std::ranges::count(world_.machines, harm, &Machine::harm);
}

void Judge::acknowledge() {
  for (std::size_t server = 0; server < world_.size(); ++server) {
    if (!is_open(server)) continue;
    const std::shared_ptr<const Seed>& seed = world_.machines[server].disk.newest->seed;
    if (opened_.try_emplace(seed->generation, seed).first->second != seed)
      violation_ = fmt::format("generation {} has opened twice", seed->generation);
    const std::vector<std::uint64_t>& writes = world_.machines[server].member->applied.writes;
    claims_[server] = {seed, writes.size()};
    if (writes.size() > committed_.version) committed_ = {writes.size(), writes.back()};
    const auto holds = [&](const Claim& claim) { return claim.seed == seed && claim.held >= writes.size(); };
    if (writes.size() <= last_.version ||
        std::cmp_less(std::ranges::count_if(claims_, holds), cluster::majority_of(world_.size())))
      continue;
    last_ = {writes.size(), writes.back()};
    if (seed != latest_seed_ && !latest_seed_->contents.holds(last_))
      violation_ = fmt::format("generation {} acknowledges beside a later one", seed->generation);
  }
}

void Judge::see_air(const std::shared_ptr<const Seed>& seed, const Receipt& write) {
  if (write.version > aired_.version) aired_ = write;
  if (seed != latest_seed_ && !latest_seed_->contents.holds(write) && !may_hide_a_generation_)
    violation_ = fmt::format("generation {} airs beside a later one", seed->generation);
}

void Judge::see_seed(const std::shared_ptr<const Seed>& seed, const cluster::MemberStatuses& statuses) {
  latest_seed_ = seed;
  const std::size_t old = count(Machine::Harm::kOld);
  const bool is_past_one_copy = old > 0 && (world_.size() == 1 || count(Machine::Harm::kEmpty) > 0);
  std::string fault;
  if (!seed->contents.holds(last_)) {
    lost_unknowably_ = is_past_one_copy && is_like_a_power_cut(statuses);
    if (!lost_unknowably_) fault = fmt::format("lacks the acknowledged version {}", last_.version);
  } else if (is_past_one_copy) {
    // The disks may hide a whole generation that acknowledged nothing.
    may_have_forked_ = may_hide_a_generation_ = true;
    aired_ = committed_ = last_;
    opened_.erase(opened_.lower_bound(seed->generation), opened_.end());
  } else if (opened_.lower_bound(seed->generation) != opened_.end()) {
    fault = "is no later than one that has opened";
  } else if (!seed->contents.holds(aired_)) {
    fault = fmt::format("lacks version {}, which has aired", aired_.version);
  } else if (!seed->contents.holds(committed_)) {
    // It has neither aired nor been acknowledged, but the server that holds it cannot join again.
    if (!is_hidden_by_proved_copy(world_, statuses, committed_))
      fault = fmt::format("lacks version {}, which an open log had committed", committed_.version);
    may_have_forked_ = true;
    committed_ = aired_.version > last_.version ? aired_ : last_;
  }
  if (!fault.empty()) violation_ = fmt::format("generation {} {}", seed->generation, fault);
}

/// No disk holds the write, and the one that would have is an old copy, which no memory shows. It is a lone
/// server's, or else it is beside an empty disk, and no log shows that only those two voted.
bool Judge::is_like_a_power_cut(const cluster::MemberStatuses& statuses) const {
  const auto holds = [&](const Machine& machine) { return disk_holds(machine, last_); };
  if (std::ranges::any_of(world_.machines, holds)) return false;
  if (std::ranges::any_of(world_.machines, is_known_to_be_old)) return false;
  if (world_.size() != config::kFewestServers) return world_.size() == 1;
  const cluster::MemberStatus& best = *statuses[*cluster::best_log(statuses)];
  const auto has_promised_later = [&](const auto& each) {
    return each && each->promise.generation > best.position->generation;
  };
  return best.voters.latest.count() == world_.size() || best.position->generation == 0 ||
         std::ranges::any_of(statuses, has_promised_later);
}

std::optional<Stop> Judge::stop() const {
  const std::optional<Stop> first = stop_named_by(world_.machines.front());
  const auto agrees = [&](const Machine& machine) { return stop_named_by(machine) == first; };
  return std::ranges::all_of(world_.machines, agrees) ? first : std::nullopt;
}

bool Judge::allows(Stop stop) const {
  const std::size_t harmed = world_.size() - count(Machine::Harm::kNone);
  if (stop == Stop::kNoLog) return harmed == world_.size();
  if (stop == Stop::kTwoHistories) return may_have_forked_;
  if (harmed > 1) return true;
  if (world_.size() == 1) return stop == Stop::kLostLogs && is_known_to_be_old(world_.machines.front());
  if (stop == Stop::kLostLogs || harmed == 0 || world_.size() != config::kFewestServers) return false;
  // One lost log stops three servers only if the best log has at most one voter besides.
  cluster::MemberStatuses statuses;
  cluster::ServerSet sound;
  for (const Machine& machine : world_.machines) {
    sound[statuses.size()] = machine.harm == Machine::Harm::kNone;
    statuses.emplace_back(machine.core->status());
  }
  return (statuses[*cluster::best_log(statuses)]->voters.latest & sound).count() <= 1;
}

bool Judge::all_hold(Version version) const {
  for (std::size_t server = 0; server < world_.size(); ++server) {
    if (!is_open(server) || !world_.machines[server].member->applied.holds(last_)) return false;
  }
  return last_.version >= version;
}

}  // namespace kestrel::lab::supervise
