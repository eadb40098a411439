#include "lab/supervise/story.h"

#include <ranges>

#include "lab/supervise/judge.h"
#include "lab/supervise/process.h"

namespace kestrel::lab::supervise {
namespace {

using Harm = Machine::Harm;

constexpr Duration kTick = std::chrono::milliseconds(10);
constexpr Duration kStormSpan = std::chrono::seconds(60);
constexpr Duration kAftermath = std::chrono::milliseconds(500);
constexpr Duration kHealingPatience = std::chrono::seconds(30);
constexpr Duration kReturnPatience = std::chrono::seconds(5);
/// A status that asks for an operator counts once it has stood for this long.
constexpr Duration kStopSpan = std::chrono::seconds(2);

bool is_starting(const Machine& machine) { return machine.member && !machine.core->is_open(); }

class Story {
 public:
  Story(std::size_t servers, std::uint64_t seed)
      : world_{generate::Random(seed, servers), std::vector<Machine>(servers)},
        most_spoiled_(world_.random.below(cluster::majority_of(servers) + 1)),
        fault_gap_(spread(1.5, 10)),
        longest_fault_(seconds(spread(1, 60))),
        processes_(servers),
        start_at_(servers),
        copies_(servers) {
    world_.tell = [this](std::size_t server, const std::string& event) {
      outcome_.transcript +=
          fmt::format("{:7.2f} {}: {}\n", seconds(world_.now - began_), name_of(server), event);
    };
    world_.judge_seed = [this](const std::shared_ptr<const Seed>& begun,
                               const cluster::MemberStatuses& statuses) {
      const bool all_answer =
          std::ranges::all_of(statuses, [](const auto& each) { return each.has_value(); });
      ++outcome_.tally[all_answer ? "seeds" : "seeds without a silent server"];
      judge_.see_seed(begun, statuses);
    };
  }

  Outcome play() {
    run_until(kStormSpan, [&] {
      // One fault often follows close on another, and more come while a member starts.
      const bool is_delicate =
          world_.now < struck_at_ + kAftermath || std::ranges::any_of(world_.machines, is_starting);
      if (world_.random.chance((is_delicate ? 3 : 1) * seconds(kTick) / seconds(fault_gap_))) make_fault();
      return false;
    });
    outcome_.tally["writes acknowledged among faults"] = judge_.acknowledged();
    mend_all();
    demand_progress();
    if (judge_.lost_unknowably()) ++outcome_.tally["losses that look like a power cut"];
    if (!judge_.violation().empty()) outcome_.violation = judge_.violation();
    return std::move(outcome_);
  }

  Outcome play_crashes() {
    world_.stormy = false;
    const auto idle = [&](Duration span) { run_until(span, [] { return false; }); };
    idle(kReturnPatience + spread(0.01, 1));
    // A server that has been taken off the voters is of no use until it has joined them again.
    const Duration before_removal = world_.size() == config::kFewestServers
                                        ? cluster::SilentVoters::kLastSparePatience
                                        : cluster::SilentVoters::kPatience;
    std::vector<std::size_t> order;
    while (order.size() < world_.size()) {
      const std::size_t server = world_.random.below(world_.size());
      if (std::ranges::count(order, server) == 0) order.push_back(server);
    }
    const std::size_t majority = cluster::majority_of(world_.size());
    const std::vector<std::size_t> back(order.begin(), order.begin() + majority);
    const std::size_t first = world_.random.below(world_.size());
    for (std::size_t turn = 0; turn < world_.size(); ++turn) {
      const std::size_t server = (first + turn) % world_.size();
      if (std::ranges::count(back, server) > 0 && world_.random.chance(0.3)) continue;
      end(server, Instant::max());
      note(server, "crash");
      idle(spread(0.01, seconds(before_removal) / static_cast<double>(world_.size())));
    }
    for (const std::size_t server : back) start_at_[server] = {};
    while (world_.random.chance(0.5)) {
      idle(spread(0.05, 2));
      const std::size_t server = back[world_.random.below(majority)];
      end(server, world_.now);
      note(server, "crash in a start");
    }
    const Version last = judge_.acknowledged();
    const bool went_on = run_until(kReturnPatience, [&] { return judge_.acknowledged() > last; });
    outcome_.violation = went_on || is_over() ? judge_.violation() : "a majority is back, and waits";
    return std::move(outcome_);
  }

 private:
  /// Each order of magnitude of seconds is as likely as any other.
  Duration spread(double least, double most) {
    return from_seconds(least * std::pow(most / least, world_.random.unit()));
  }

  [[nodiscard]] bool is_over() const { return judge_.lost_unknowably() || !judge_.violation().empty(); }

  /// Says whether it was done in time.
  bool run_until(Duration patience, const std::function<bool()>& done) {
    for (const Instant deadline = world_.now + patience; world_.now < deadline && !is_over();
         world_.now += kTick) {
      if (done()) return true;
      tick();
    }
    return false;
  }

  void tick() {
    for (std::size_t server = 0; server < world_.size(); ++server) {
      std::optional<Process>& process = processes_[server];
      if (!process && world_.now >= start_at_[server]) process.emplace(world_, etcd_, server);
      if (process) process->step();
    }
    std::erase_if(world_.late_calls, [&](const World::LateCall& call) {
      if (world_.machines[call.to].starts != call.starts) return true;
      const bool arrives = world_.hears(call.from, call.to) && world_.random.chance(0.05);
      if (arrives) call.take();
      return arrives;
    });
    const std::size_t origin = world_.random.below(world_.size());
    if (world_.is_awake(origin) && world_.machines[origin].core->is_open() && world_.random.chance(0.3))
      etcd_.propose(origin, {Entry::Kind::kWrite, world_.unique_number()});
    etcd_.step();
    for (Machine& machine : world_.machines) {
      if (!machine.member || !machine.core->is_open() || world_.now < machine.paused_until) continue;
      // The server hears only of versions, and only of the last one's term.
      const cluster::Reach reach = machine.reach();
      if (reach.head > machine.core->memory().reach.head) machine.core->reached({reach.term, 0, reach.head});
    }
    for (std::size_t server = 0; server < world_.size(); ++server) try_to_air(server);
    judge_.acknowledge();
  }

  /// As CommitTeller does. Any server whose log is open may be the broadcaster.
  void try_to_air(std::size_t server) {
    Machine& machine = world_.machines[server];
    if (!world_.is_awake(server) || !machine.member || !machine.core->is_open()) return;
    const Contents& applied = machine.member->applied;
    if (applied.writes.empty() || !world_.random.chance(0.2)) return;
    const cluster::Memory& own = machine.core->memory();
    const cluster::Commit commit{own.origin, own.generation, machine.reach().term, applied.writes.size()};
    cluster::ServerSet remembering;
    for (std::size_t other = 0; other < world_.size(); ++other) {
      if (!world_.hears(server, other)) continue;
      cluster::SupervisorCore& core = *world_.machines[other].core;
      const bool arrives = other == server || world_.random.chance(0.7);
      remembering[other] = arrives ? core.remember(commit) : core.remember_if_applied(commit);
    }
    if (!cluster::may_air(remembering, world_.size(), {applied.voters(), applied.voters()})) return;
    judge_.see_air(machine.disk.newest->seed, {applied.writes.size(), applied.writes.back()});
  }

  void note(std::size_t server, const std::string& fault) {
    ++outcome_.tally[fault];
    world_.tell(server, "FAULT: " + fault);
  }

  /// It strikes one server, several at once, or just those whose members run.
  void make_fault() {
    struck_at_ = world_.now;
    const int kind = world_.random.between(0, 9);
    const std::size_t first = world_.random.below(world_.size());
    const double share = std::max(0.0, 3 * world_.random.unit() - 1.5);
    const bool aims = world_.random.chance(0.15);
    for (std::size_t server = 0; server < world_.size(); ++server) {
      if (aims ? world_.machines[server].member.has_value() : server == first || world_.random.chance(share))
        strike(server, kind);
      if (world_.random.chance(0.3)) copies_[server].push_back(world_.machines[server].disk);
    }
  }

  void strike(std::size_t server, int kind) {
    Machine& machine = world_.machines[server];
    const Instant until = world_.now + spread(0.05, longest_fault_);
    switch (kind) {
      case 0:
        machine.member.reset();
        return note(server, "its member dies");
      case 1:
        machine.paused_until = until;
        return note(server, "pause");
      case 2:
        machine.lags_until = until;
        return note(server, "lag");
      case 3:
        machine.cut_until.fill(until);
        return note(server, "cut off");
      case 4:
        machine.cut_until.at(world_.random.below(world_.size())) = until;
        return note(server, "one link is cut");
      case 5:
      case 6:
        end(server, until);
        note(server, "crash");
        if (world_.random.chance(0.3)) spoil(server);
        if (world_.random.chance(0.1)) {
          machine.keeps_memory = false;
          note(server, "its next run cannot keep a memory");
        }
        return;
      default:
        end(server, until);
        machine.dark_until = until;
        machine.memory = {};
        note(server, "reboot");
        if (kind > 7) spoil(server);
    }
  }

  void end(std::size_t server, Instant until) {
    processes_[server].reset();
    start_at_[server] = until;
    world_.machines[server].paused_until = {};
  }

  void spoil(std::size_t server) {
    Machine& machine = world_.machines[server];
    const auto others = [&](Harm harm) { return judge_.count(harm) - (machine.harm == harm ? 1 : 0); };
    if (others(Harm::kEmpty) + others(Harm::kOld) >= most_spoiled_) return;
    const std::vector<Disk>& copies = copies_[server];
    if (others(Harm::kOld) == 0 && machine.memory.generation != 0 && world_.random.chance(0.5)) {
      machine.disk.fall_back_to(machine.memory);
      machine.harm = machine.harm == Harm::kEmpty ? Harm::kEmpty : Harm::kOld;
      return note(server, "old disk that has all of its server's memory");
    }
    if (others(Harm::kOld) == 0 && !copies.empty() && world_.random.chance(0.6)) {
      machine.disk = world_.random.favourite(std::views::reverse(copies));
      machine.harm = Harm::kOld;
      return note(server, "old disk");
    }
    machine.disk = {};
    machine.harm = Harm::kEmpty;
    note(server, "empty disk");
  }

  void mend_all() {
    world_.stormy = false;
    for (std::size_t server = 0; server < world_.size(); ++server) {
      Machine& machine = world_.machines[server];
      machine.dark_until = machine.paused_until = machine.lags_until = start_at_[server] = {};
      machine.cut_until = {};
      world_.tell(server, "MENDED");
    }
  }

  /// Gives the stop, if the servers ask for an operator instead of going on.
  std::optional<Stop> await_progress() {
    const Version wanted = judge_.acknowledged() + 1;
    Instant unasked_at = world_.now;
    const bool settled = run_until(kHealingPatience, [&] {
      if (!judge_.stop()) unasked_at = world_.now;
      return judge_.all_hold(wanted) || world_.now - unasked_at > kStopSpan;
    });
    if (settled && !judge_.stop()) ++outcome_.tally["healed"];
    if (!settled && !is_over()) outcome_.violation = "no progress, and no known stop";
    return settled ? judge_.stop() : std::nullopt;
  }

  void demand_progress() {
    const std::optional<Stop> stop = await_progress();
    if (!stop) return;
    if (!judge_.allows(*stop)) outcome_.violation = "it asks for an operator needlessly";
    if (*stop != Stop::kUnprovenDisk) return void(++outcome_.tally["stops that need a recovery"]);
    ++outcome_.tally["stops that ask whether a disk is old"];
    if (judge_.count(Harm::kOld) > 0) return;
    replace_the_empty();
    mend_all();
    if (await_progress()) outcome_.violation = "the operator's word did not end the stop";
  }

  /// As the status advises, with `kestrel replace --confirm-off`.
  void replace_the_empty() {
    const std::string advice = world_.machines.front().core->status().description;
    const std::size_t from = advice.find("kestrel replace");
    const std::string named = advice.substr(from, advice.find("--confirm-off") - from);
    std::vector<std::string> off;
    for (std::size_t server = 0; server < world_.size(); ++server) {
      if (named.find(" " + name_of(server) + " ") == std::string::npos) continue;
      end(server, Instant::max());
      off.push_back(name_of(server));
      note(server, "confirmed off");
    }
    run_until(kHealingPatience, [&] {
      for (Machine& machine : world_.machines) {
        if (machine.core && machine.core->is_open()) return true;
        for (const std::string& name : off) {
          if (machine.core) machine.core->excuse(name, world_.now);
        }
      }
      return false;
    });
  }

  World world_;
  Etcd etcd_{world_};
  Judge judge_{world_};
  Instant began_ = world_.now;
  Instant struck_at_;
  std::size_t most_spoiled_;  ///< Disks at one time, of which one at most is old.
  Duration fault_gap_;        ///< On average.
  double longest_fault_;      ///< In seconds.
  std::vector<std::optional<Process>> processes_;
  std::vector<Instant> start_at_;
  std::vector<std::vector<Disk>> copies_;
  Outcome outcome_;
};

}  // namespace

Outcome play_story(std::size_t servers, std::uint64_t seed) { return Story(servers, seed).play(); }

Outcome play_crashes(std::size_t servers, std::uint64_t seed) { return Story(servers, seed).play_crashes(); }

}  // namespace kestrel::lab::supervise
