#include "lab/bench/check/wait_figures.h"

#include <set>

namespace kestrel::lab::check {
namespace {

constexpr Duration kLongestWait = std::chrono::seconds(600);

/// Versions follow each other so closely that one may arrive while any answer is being made.
bool is_from_old_version(const Life& life, const recording::Answered& answer) {
  constexpr Duration kMakingAnAnswer = std::chrono::milliseconds(250);
  const auto newer = life.first_step_at(answer.version + 1);
  return newer != life.steps.end() && newer->readable.at < made_at(answer) - kMakingAnAnswer;
}

}  // namespace

std::string kind_of(const recording::Ask& ask, const recording::Portfolio& portfolio, bool tuned_in,
                    bool repeat) {
  if (ask.purpose == recording::Purpose::kPinned) return "pinned";
  if (ask.purpose == recording::Purpose::kPowerOnWatchlist) return "power_on_watchlist";
  if (ask.purpose == recording::Purpose::kPowerOn)
    return portfolio.prices ? "power_on_prices" : "power_on_records";
  if (!tuned_in) return "tuning_in";
  if (repeat && portfolio.standing) return "watched";
  return portfolio.prices ? "new_prices" : "new_records";
}

void WaitFigures::add(const TerminalRecord& terminal) {
  std::vector<recording::Time> answered(terminal.asks.size(), recording::Time::max());
  for (const Life& life : terminal.lives) {
    for (const recording::Answered& answer : life.answers) {
      if (answer.ask.purpose == recording::Purpose::kAfterGap || answer.step == recording::Step::kFirst)
        continue;
      answered.at(answer.ask.id) = answer.at - answer.paused;
      if (answer.ask.purpose == recording::Purpose::kPinned) continue;
      if (terminal.portfolios.at(answer.ask.portfolio).shape.follows && is_from_old_version(life, answer)) {
        ++from_old_versions_;
      } else {
        add_age(answer);
      }
    }
  }
  for (const recording::ReadRefused& refusal : terminal.refusals) ++refusals_[refusal.reason];

  std::set<std::pair<recording::Time, std::uint32_t>> asked_in_life;
  for (const recording::Ask& ask : terminal.asks) {
    const recording::Time due = evidence_.run.from + ask.due;
    if (due >= evidence_.run.to) continue;
    const auto next_life =
        std::ranges::upper_bound(terminal.lives, due, {}, [](const Life& life) { return life.on.from; });
    const recording::Time on =
        next_life == terminal.lives.begin() ? evidence_.run.from : std::prev(next_life)->on.from;
    const bool repeat = !asked_in_life.emplace(on, ask.portfolio).second;
    if (answered[ask.id] == recording::Time::max() && next_life != terminal.lives.end()) {
      ++interrupted_;  // The bench itself stopped the terminal.
      continue;
    }
    const recording::Portfolio& portfolio = terminal.portfolios.at(ask.portfolio).shape;
    const std::string kind = kind_of(ask, portfolio, due - on >= kTuningIn, repeat);
    add_wait(kind, due, answered[ask.id]);
    if (kind == "watched" || kind.starts_with("new_")) add_wait("all", due, answered[ask.id]);
    if (kind == "pinned" && due - on >= kTuningIn) add_wait("pinned_tuned_in", due, answered[ask.id]);
    if (kind.starts_with("new_"))
      add_wait(portfolio.follows ? "new_dependent" : "new_declared", due, answered[ask.id]);
  }
}

void WaitFigures::add_wait(const std::string& kind, recording::Time due, recording::Time answered) {
  if (answered > std::min(due + kLongestWait, evidence_.run.to)) {
    waits_[kind].add_endless();
  } else {
    waits_[kind].add(answered - due);
  }
}

// A version's age runs from the sending of its last batch. An empty one is first known from the tap.
void WaitFigures::add_age(const recording::Answered& answer) {
  const auto& receipts = evidence_.publishing.receipts();
  const auto later =
      std::ranges::upper_bound(receipts, answer.version, {}, &PublishingRecord::Receipt::version);
  const bool holds_batches = later != receipts.begin() && std::prev(later)->version == answer.version;
  const recording::Time born =
      holds_batches ? std::prev(later)->sent : evidence_.publishing.committed_by(answer.version);
  if (born != recording::Time::max()) ages_.add(answer.at - born);
}

void WaitFigures::describe(Result& result) const {
  constexpr Duration kUnit = std::chrono::seconds(1);
  const auto summary = [&](const char* kind) {
    return (waits_.contains(kind) ? waits_.at(kind) : Histogram()).summary(kUnit);
  };
  for (const char* kind :
       {"all", "watched", "new_prices", "new_records", "power_on_prices", "power_on_records", "pinned"}) {
    result["wait_s"][kind] = summary(kind);
  }
  for (const char* kind :
       {"power_on_watchlist", "tuning_in", "new_declared", "new_dependent", "pinned_tuned_in"})
    result["other_wait_s"][kind] = summary(kind);
  result["answer_age_s"] = ages_.summary(kUnit);
  result["answers_from_old_versions"] = from_old_versions_;
  result["terminals"]["reads_cut_short_by_restarts"] = interrupted_;
  result["terminals"]["reads_refused_at_first"] = refusals_;
}

}  // namespace kestrel::lab::check
