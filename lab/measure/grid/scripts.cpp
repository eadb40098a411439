#include "lab/measure/grid/scripts.h"

#include <set>

#include "lab/bench/recording/portfolios.h"
#include "lab/workload/valuation.h"

namespace kestrel::lab::grid {
namespace {

using namespace std::chrono_literals;
using recording::Purpose;

constexpr std::size_t kPinOneIn = 20;
constexpr Duration kFirstPowerOn = 5s;
/// Reads that fell due together would wait for each other, which they seldom do at a real terminal's pace.
constexpr Duration kApart = 263ms;

std::size_t first_reads_in(const Settings& settings) { return settings.reads * 3 / 5; }

std::size_t most_terminals_in(const Settings& settings) {
  return static_cast<std::size_t>(static_cast<double>(settings.terminals) * kLargestCrowd);
}

Duration power_on_of(std::size_t terminal, std::size_t terminals) {
  return kFirstPowerOn + (kLastPowerOn - kFirstPowerOn) * static_cast<Duration::rep>(terminal) /
                             static_cast<Duration::rep>(terminals);
}

/// Has a read of prices ask for what a valuation does.
void read_as_valuation(recording::Portfolio& portfolio, const workload::ValuationRules& rules, bool named) {
  if (!portfolio.prices || portfolio.follows) return;
  std::set<std::size_t> fields;
  for (const std::size_t field : rules.numbers()) fields.insert(field);
  if (rules.currency) fields.insert(*rules.currency);
  if (rules.name && named) fields.insert(*rules.name);
  portfolio.fields.assign(fields.begin(), fields.end());
}

}  // namespace

int Scripts::terminals_to_generate(const Settings& settings) {
  // A workload's terminal makes a first read every 12 s, and one in four watches whole records.
  const std::size_t seconds = settings.seconds + kFirstRead / 1s;
  return static_cast<int>(100 + 8 * most_terminals_in(settings) +
                          15 * (first_reads_in(settings) + settings.snapshots) / seconds);
}

Scripts::Scripts(const std::filesystem::path& workload, const Settings& settings) : settings_(settings) {
  const workload::Layout layout(workload);
  const std::size_t most_terminals = most_terminals_in(settings);
  const auto keep = [this](recording::Portfolio portfolio, std::vector<std::uint32_t>& list) {
    list.push_back(portfolio.id = static_cast<std::uint32_t>(portfolios_.size()));
    portfolios_.push_back(std::move(portfolio));
  };
  const std::optional<workload::ValuationRules> rules = workload::read_valuation_rules(workload, layout);
  std::set<std::uint64_t> watchers;
  const auto add_line = [&](workload::Json line) {
    recording::Portfolio portfolio = recording::read_portfolio(line, layout);
    const std::size_t whole = portfolio.whole ? 1 : 0;
    if (portfolio.standing) {
      if (watchers.insert(line["terminal"]).second) keep(std::move(portfolio), watches_.at(whole));
    } else if (!portfolio.follows && power_on_reads_.at(whole).size() < most_terminals) {
      if (rules) read_as_valuation(portfolio, *rules, false);
      keep(std::move(portfolio), power_on_reads_.at(whole));
    } else if (first_reads_.size() < first_reads_in(settings) + settings.snapshots) {
      if (rules) read_as_valuation(portfolio, *rules, true);
      keep(std::move(portfolio), first_reads_);
    }
  };
  for (workload::JsonLines lines(workload / "reads.jsonl"); lines.next(add_line);) continue;

  const auto hottest = recording::hottest_keys(workload, workload::read_link_profile(workload));
  std::mt19937_64 random(settings.seed);
  while (watchlists_.size() < most_terminals)
    keep(recording::watchlist_among(hottest, layout, random), watchlists_);
}

Duration Scripts::due(std::size_t index, std::size_t count) const {
  return kFirstRead +
         from_seconds(settings_.seconds * static_cast<double>(index) / static_cast<double>(count));
}

Script Scripts::trader(std::size_t terminal, std::size_t terminals) const {
  Script script{.power_on = power_on_of(terminal, terminals)};
  const auto ask = [&](std::uint32_t portfolio, Duration at, Purpose purpose) {
    script.asks.push_back({.portfolio = portfolio, .due = at, .purpose = purpose});
  };
  for (const auto& watches : watches_) {
    ask(script.watches.emplace_back(watches.at(terminal)), script.power_on, Purpose::kWorkload);
  }
  for (const auto& reads : power_on_reads_) ask(reads.at(terminal), script.power_on, Purpose::kPowerOn);
  ask(watchlists_.at(terminal), script.power_on, Purpose::kPowerOnWatchlist);

  // Of every five reads, three are first reads and two are repeats of a watch.
  const std::size_t first_reads = first_reads_in(settings_);
  for (std::size_t index = terminal, turn = 0; index < first_reads; index += terminals, ++turn) {
    const Duration at = due(index, first_reads);
    ask(first_reads_.at(index), at, Purpose::kWorkload);
    if ((turn + terminal) % kPinOneIn == 0)
      ask(first_reads_.at(first_reads - 1 - index), at + 2 * kApart, Purpose::kPinned);
    if (turn % 3 != 2) ask(script.watches.at(turn % 3), at + kApart, Purpose::kWorkload);
  }
  std::ranges::stable_sort(script.asks, {}, &recording::Ask::due);
  return script;
}

Script Scripts::analyst(std::size_t terminal, std::size_t terminals) const {
  Script script{.power_on = power_on_of(terminal, terminals)};
  std::mt19937_64 random(settings_.seed + terminal);
  std::uniform_int_distribution<std::uint32_t> pause_millicycles(1, 500);
  for (std::size_t index = terminal; index < settings_.snapshots; index += terminals) {
    script.asks.push_back({.portfolio = first_reads_.at(first_reads_in(settings_) + index),
                           .due = due(index, settings_.snapshots),
                           .purpose = Purpose::kPinned,
                           .pause_millicycles = pause_millicycles(random)});
  }
  return script;
}

}  // namespace kestrel::lab::grid
