#include "lab/bench/check/recovery_figures.h"

#include "lab/bench/check/wait_figures.h"

namespace kestrel::lab::check {
namespace {

using namespace std::chrono_literals;

constexpr std::array<const char*, recording::kProbeKinds> kProbeNames = {"prices", "records", "watched",
                                                                         "valuation"};
constexpr std::array<Duration, 9> kGapLengths = {200ms, 500ms, 1s, 3s, 5s, 10s, 15s, 30s, 120s};
/// A silence runs from one packet to another, so it is a little longer than the fade that made it.
constexpr Duration kSilenceSlack = 100ms;

const char* name_of(recording::ProbeKind kind) { return kProbeNames.at(static_cast<std::size_t>(kind)); }

struct Outage {
  Duration gap{};
  recording::Time signal_back;
};

// The gap is the longest silence that the probe met, and the signal is back when the last of them ends. A gap
// without a silence is timed from its opening.
Outage outage_of(const Life& life, const Probe& probe) {
  Outage outage{.signal_back = probe.open.from};
  for (const Spell& silence : life.silences) {
    if (silence.to > probe.open.to || silence.to < probe.open.from - 500ms) continue;
    outage = {std::max(outage.gap, silence.to - silence.from), silence.to};
  }
  return outage;
}

// A watched portfolio is out of reach until its first answer, and from a gap's opening until the next.
std::vector<Spell> watch_outages(const TerminalRecord& terminal, const Life& life) {
  const auto first_answer = std::ranges::find_if(life.answers, [&](const recording::Answered& answer) {
    return terminal.stands(answer.ask) && answer.ask.purpose != recording::Purpose::kPinned &&
           answer.step != recording::Step::kFirst;
  });
  std::vector<Spell> outages = {
      {life.on.from, first_answer == life.answers.end() ? recording::Time::max() : first_answer->at}};
  for (const Gap& gap : life.gaps) outages.push_back(gap.open);
  for (const Probe& probe : life.probes) {
    if (probe.kind == recording::ProbeKind::kWatched) outages.push_back(probe.open);
  }
  std::ranges::sort(outages, {}, &Spell::from);
  return outages;
}

}  // namespace

void RecoveryFigures::add(const TerminalRecord& terminal) {
  for (const Life& life : terminal.lives) {
    for (std::size_t kind = 0; kind < recording::kProbeKinds; ++kind)
      add_recoveries(life, static_cast<recording::ProbeKind>(kind));
    add_availability(terminal, life);
  }
}

void RecoveryFigures::add_recoveries(const Life& life, recording::ProbeKind kind) {
  recording::Time last_timed;
  for (const Probe& probe : life.probes) {
    if (probe.kind != kind || !probe.awaited || probe.open.from - life.on.from < kTuningIn) continue;
    const auto [gap, signal_back] = outage_of(life, probe);
    const bool answered = probe.open.to != recording::Time::max();
    const bool had_no_chance = life.on.to != evidence_.run.to || signal_back >= life.on.to;
    if (std::exchange(last_timed, signal_back) == signal_back || (!answered && had_no_chance)) continue;
    const auto* bound = std::ranges::lower_bound(kGapLengths, gap - kSilenceSlack);
    const char* coarse = gap - kSilenceSlack <= 1s ? "short" : "long";
    for (Histogram* times : {&short_and_long_[fmt::format("{}_after_{}_gap", name_of(kind), coarse)],
                             &by_length_[{kind, bound == kGapLengths.end() ? Duration::max() : *bound}]}) {
      answered ? times->add(probe.open.to - signal_back) : times->add_endless();
    }
  }
}

void RecoveryFigures::add_availability(const TerminalRecord& terminal, const Life& life) {
  const auto first_ask =
      std::ranges::find_if(terminal.asks, [&](const recording::Ask& ask) { return terminal.stands(ask); });
  if (first_ask == terminal.asks.end()) return;
  const std::vector<Spell> outages = watch_outages(terminal, life);
  auto outage = outages.begin();
  const recording::Time first = std::max(life.on.from + kTuningIn, evidence_.run.from + first_ask->due);
  for (recording::Time moment = first; moment < life.on.to; moment += 47ms) {
    while (outage != outages.end() && outage->to <= moment) ++outage;
    const auto next = life.first_step_after(moment);
    ++moments_;
    if (next == life.steps.begin() || (outage != outages.end() && outage->from <= moment)) continue;
    if (evidence_.publishing.committed_by(std::prev(next)->readable.version) > moment - 1s) ++fresh_moments_;
  }
}

void RecoveryFigures::describe(Result& result) const {
  Result recoveries = Result::object();
  for (const auto& [name, times] : short_and_long_) recoveries[name] = times.summary(1s);
  for (const auto& [key, times] : by_length_) {
    const auto [kind, bound] = key;
    const bool longer = bound == Duration::max();
    recoveries[fmt::format("{}_after_gap_{}_{}_s", name_of(kind), longer ? "over" : "up_to",
                           seconds(longer ? kGapLengths.back() : bound))] = times.summary(1s);
  }
  result["recovery_s"] = recoveries;
  result["watched_fresh_share"] = moments_ == 0 ? Result() : Result(share(fresh_moments_, moments_));
}

}  // namespace kestrel::lab::check
