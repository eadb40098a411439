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

void WaitFigures::add(const TerminalRecord& terminal) {
  std::vector<recording::Time> answered(terminal.asks.size(), recording::Time::max());
  std::vector<std::vector<const recording::Answered*>> steps(terminal.asks.size());
  for (const Life& life : terminal.lives) {
    for (const recording::Answered& answer : life.answers) {
      if (answer.ask.purpose == recording::Purpose::kAfterGap) continue;
      steps.at(answer.ask.id).push_back(&answer);
      if (answer.step == recording::Step::kFirst) continue;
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

  std::vector<Spell> snapshots;
  for (const recording::Ask& ask : terminal.asks) {
    if (ask.purpose == recording::Purpose::kPinned)
      snapshots.push_back({evidence_.run.from + ask.due, answered[ask.id]});
  }

  std::map<std::pair<recording::Time, std::uint32_t>, recording::Time> first_answered;
  for (const recording::Ask& ask : terminal.asks) {
    const recording::Time due = evidence_.run.from + ask.due;
    if (due >= evidence_.run.to) continue;
    const auto next_life =
        std::ranges::upper_bound(terminal.lives, due, {}, [](const Life& life) { return life.on.from; });
    const recording::Time on =
        next_life == terminal.lives.begin() ? evidence_.run.from : std::prev(next_life)->on.from;
    const auto [first, is_first] = first_answered.try_emplace({on, ask.portfolio}, answered[ask.id]);
    if (answered[ask.id] == recording::Time::max() && next_life != terminal.lives.end()) {
      ++interrupted_;  // The bench itself stopped the terminal.
      continue;
    }
    const recording::Portfolio& portfolio = terminal.portfolios.at(ask.portfolio).shape;
    const bool in_time = answered[ask.id] <= std::min(due + kLongestWait, evidence_.run.to);
    const std::optional<Wait> wait =
        in_time ? std::optional(wait_of(steps[ask.id], due, terminal.deafness)) : std::nullopt;
    for (Waits* waits : {&waits_, &by_group_[evidence_.link.group_of(terminal.number)]})
      waits->add(ask, portfolio, due - on >= kTuningIn, !is_first, wait);
    if (ask.purpose != recording::Purpose::kPinned && !terminal.lives.empty()) {
      const Life& life = next_life == terminal.lives.begin() ? *next_life : *std::prev(next_life);
      const Spell open{due, std::min(answered[ask.id], evidence_.run.to)};
      Circumstances circumstances = circumstances_of(open, life, snapshots, evidence_.faults);
      circumstances.terminal = terminal.number;
      circumstances.due = ask.due;
      tails_.add(kind_of(ask, portfolio, due - on >= kTuningIn, !is_first),
                 wait ? std::optional(wait->whole) : std::nullopt, circumstances);
    }
    if (!is_first && portfolio.standing && first->second <= due)
      wait ? warm_watches_.add(wait->whole) : warm_watches_.add_endless();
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

void WaitFigures::describe_groups(Result& result) const {
  Result worst;
  for (std::size_t group = 0; group < by_group_.size(); ++group) {
    Result own;
    by_group_[group].describe(own);
    for (const auto& kind : own["wait_s"].items()) {
      Result& spread = worst[kind.key()];
      if (spread.is_null() || spread["count"] == 0 || kind.value()["p99"] > spread["p99"])
        spread = kind.value();
    }
    result["groups"][group]["wait_s"] = own["wait_s"];
  }
  result["worst_group_wait_s"] = worst;
}

void WaitFigures::describe(Result& result) const {
  waits_.describe(result);
  tails_.describe(result);
  describe_groups(result);
  result["other_wait_s"]["watched_warm"] = warm_watches_.summary(std::chrono::seconds(1));
  result["answer_age_s"] = ages_.summary(std::chrono::seconds(1));
  result["answers_from_old_versions"] = from_old_versions_;
  result["terminals"]["reads_cut_short_by_restarts"] = interrupted_;
  result["terminals"]["reads_refused_at_first"] = refusals_;
}

}  // namespace kestrel::lab::check
