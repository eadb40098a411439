// kestrel-lab snapshots: many snapshots with pauses, on the shipped cores in simulated time.
#include "lab/command.h"

#include <fmt/format.h>

#include <list>
#include <nlohmann/json.hpp>

#include "lab/measure/snapshots/two_steps.h"
#include "lab/measure/updater/simulated_air.h"
#include "lab/workload/json_file.h"
#include "lab/workload/weather.h"

namespace kestrel::lab::snapshots {
namespace {

using namespace std::chrono_literals;
using updater::SimulatedAir;
using Json = nlohmann::ordered_json;

constexpr Duration kTick = 50ms;
constexpr std::size_t kRecentVersions = 80;

struct Options {
  std::filesystem::path workload;
  std::size_t snapshots = 1000;
  std::size_t terminals = 20;
  double warm_up = 100;
  double seconds = 150;
  double pause = 0.5;
  double history_share = broadcast::AirSettings().history_share;
};

struct Desk {
  Desk(const workload::LinkProfile& link, std::size_t number, const SimulatedAir& air)
      : weather(link, number),
        core({SimulatedAir::kFeed, wire::public_key_of(SimulatedAir::kRoot), link.terminal_cache_bytes}, {},
             air.now(), air.wall()) {}

  void tick(const SimulatedAir& air, const RecentStores& stores, std::vector<Ending>& endings) {
    core.advance(air.now());
    if (const auto floor = core.to_remember(air.now(), air.wall())) core.saved(*floor);
    open.remove_if([&](TwoSteps& snapshot) {
      const std::optional<Ending> ending = snapshot.pursue(stores, air.now());
      if (ending) endings.push_back(*ending);
      return ending.has_value();
    });
  }

  workload::Weather weather;
  core::TerminalCore core;
  std::list<TwoSteps> open;
};

std::vector<Errand> first_reads(const Options& options) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): runs must repeat
  std::vector<Errand> errands;
  const auto add = [&](workload::Json line) {
    if (line["watch"].get_bool()) return;
    Errand& errand = errands.emplace_back(
        Errand{.pause_cycles = std::uniform_real_distribution(0.0, options.pause)(random)});
    for (const workload::Json key : workload::list_at(line, "symbols")) errand.query.keys.emplace_back(key);
    if (const auto field = workload::member(line, "then_follow")) errand.followed_field.emplace(*field);
    if (!workload::member(line, "fields")) return;
    std::vector<std::string>& fields = errand.query.fields.emplace();
    for (const workload::Json field : workload::list_at(line, "fields")) fields.emplace_back(field);
    if (errand.followed_field) fields.push_back(*errand.followed_field);
  };
  for (workload::JsonLines lines(options.workload / "reads.jsonl"); errands.size() < options.snapshots;) {
    if (!lines.next(add)) throw InputError("the workload has too few first reads");
  }
  return errands;
}

Json spread_of(std::vector<Duration> waits) {
  if (waits.empty()) return {};
  std::ranges::sort(waits);
  return {{"p50", seconds(waits[waits.size() / 2])},
          {"p99", seconds(waits[waits.size() * 99 / 100])},
          {"max", seconds(waits.back())}};
}

Json describe(std::span<const Ending> endings, Duration cycle) {
  constexpr std::array kRoutes = {"held", "undone", "history"};
  std::map<std::string, std::size_t> counts;
  std::vector<Duration> waits;
  std::vector<Duration> first_waits;
  for (const Ending& ending : endings) {
    counts["wrong_answers"] += ending.wrong_answers;
    counts["aborted_too_old"] += ending.abort == core::AbortCause::kTooOld ? 1 : 0;
    counts["aborted"] += ending.abort ? 1 : 0;
    counts["refused"] += ending.refused ? 1 : 0;
    first_waits.push_back(ending.first_wait);
    if (ending.abort || ending.refused) continue;
    ++counts[kRoutes.at(static_cast<std::size_t>(ending.route))];
    waits.push_back(ending.wait);
    if (ending.route != core::Route::kHistory) continue;
    // Disks turn without a seam, so cycles are counted from the start.
    counts["history_in_a_later_cycle"] +=
        (ending.ended - SimulatedAir::kStart) / cycle > (ending.began - SimulatedAir::kStart) / cycle ? 1 : 0;
    counts["history_after_a_whole_cycle"] += ending.ended - ending.began >= cycle ? 1 : 0;
  }
  return {{"snapshots", endings.size()},
          {"counts", counts},
          {"wait_s", spread_of(waits)},
          {"first_step_s", spread_of(first_waits)},
          {"cycle_s", seconds(cycle)}};
}

void run(const Options& options) {
  const workload::LinkProfile link = workload::read_link_profile(options.workload);
  broadcast::AirSettings settings = updater::air_settings(options.workload);
  settings.history_share = options.history_share;
  const std::vector<Errand> errands = first_reads(options);
  SimulatedAir air(options.workload, settings);
  std::deque<Desk> desks;
  while (desks.size() < options.terminals)
    desks.emplace_back(link, (2 * desks.size() + 1) * link.terminals / (2 * options.terminals), air);

  RecentStores stores;
  std::vector<Ending> endings;
  Duration cycle{};
  for (std::size_t asked = 0; endings.size() < errands.size();) {
    if (air.updates_ended()) throw InputError("the workload's updates ended before the snapshots did");
    for (const Bytes& datagram : air.step()) {
      for (Desk& desk : desks) {
        if (!desk.weather.next(air.elapsed()).lost) desk.core.receive(datagram, air.now());
      }
    }
    if (seconds(air.elapsed()) > options.warm_up - 10) stores.try_emplace(air.store().version(), air.store());
    if (stores.size() > kRecentVersions) stores.erase(stores.begin());
    if (air.elapsed() % kTick != Duration::zero()) continue;
    const double due =
        (seconds(air.elapsed()) - options.warm_up) / options.seconds * static_cast<double>(errands.size());
    for (; asked < errands.size() && static_cast<double>(asked) < due; ++asked) {
      Desk& desk = desks[asked % desks.size()];
      desk.open.emplace_back(desk.core, errands[asked], air.now());
      cycle = std::max(cycle, air.status().cycle);
    }
    for (Desk& desk : desks) desk.tick(air, stores, endings);
  }
  fmt::print("{}\n", describe(endings, cycle).dump());
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("snapshots", "Run a workload's first reads as snapshots, in simulated time");
  command.add_option("workload", options->workload, "A workload folder")
      ->required()
      ->check(CLI::ExistingDirectory);
  const auto add = [&](const char* name, auto& value, const char* help, double least, double most) {
    command.add_option(name, value, help)->check(CLI::Range(least, most))->capture_default_str();
  };
  add("--snapshots", options->snapshots, "How many, each with one try", 1, 1e6);
  add("--terminals", options->terminals, "How many share them", 1, 1000);
  add("--warm-up", options->warm_up, "Seconds before the first", 0, 86'400);
  add("--seconds", options->seconds, "Seconds over which they begin", 1, 86'400);
  add("--pin-pause", options->pause, "The longest pause between two steps, as a share of the cycle", 0, 4);
  add("--history-share", options->history_share, "The share of the air for old versions", 0, 0.5);
  command.callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::snapshots
