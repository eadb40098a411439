#include "lab/bench/check/terminal_record.h"

#include <algorithm>
#include <array>

namespace kestrel::lab::check {
namespace {

/// Applies one terminal's events to its record.
struct LogReader {
  TerminalRecord* record = nullptr;
  recording::Time end;
  ChannelSet channels;  ///< Those whose gaps count.
  ChannelSet with_gaps;
  bool all_repaired = true;
  bool after_gap = false;
  std::array<std::size_t, recording::kProbeKinds> last_probes{};  ///< Those of one kind never overlap.

  [[nodiscard]] Life& life() const { return record->lives.back(); }
  [[nodiscard]] bool in_gap() const {
    return !life().gaps.empty() && life().gaps.back().open.to == recording::Time::max();
  }
  /// For an open gap.
  [[nodiscard]] bool has_prices() const {
    const std::vector<Spell>& whole = life().gaps.back().prices_whole;
    return !whole.empty() && whole.back().to == recording::Time::max();
  }

  void operator()(const recording::Started& started) {
    with_gaps = {};
    // A process that was stopped is known to have lived only until its last report.
    if (!record->lives.empty()) life().on.to = std::max(life().on.from, life().usage.at);
    record->deafness.note(started.at, false);
    record->lives.push_back({.on = {started.at, end}});
  }
  void operator()(recording::Glancing /*event*/) const { life().awaits_versions = false; }
  void operator()(const recording::Answered& answer) const {
    life().answers.push_back(answer);
    if (answer.ask.purpose != recording::Purpose::kAfterGap || answer.step == recording::Step::kFirst) return;
    life().probes.at(last_probes.at(answer.ask.id)).open.to = answer.at;
  }
  void operator()(const recording::ProbeBegan& probe) {
    last_probes.at(static_cast<std::size_t>(probe.kind)) = life().probes.size();
    life().probes.push_back({probe.kind, {probe.at}, probe.awaited});
  }
  void operator()(const recording::Readable& readable) {
    life().steps.push_back({readable, std::exchange(after_gap, false), in_gap(), in_gap() && !has_prices()});
  }
  void operator()(const recording::GapOpened& gap) {
    if (!channels.has(gap.channel)) return;
    with_gaps.add(gap.channel);
    after_gap = true;
    if (!in_gap()) life().gaps.push_back({{gap.at}, gap.told});
    std::vector<Spell>& whole = life().gaps.back().prices_whole;
    if (!whole.empty()) whole.back().to = std::min(whole.back().to, gap.told);
  }
  void operator()(const recording::PricesResumed& resumed) {
    if (!channels.has(resumed.channel)) return;
    after_gap = true;
    if (in_gap()) life().gaps.back().prices_whole.push_back({resumed.at});
  }
  void operator()(const recording::GapClosed& gap) {
    if (!channels.has(gap.channel)) return;
    after_gap = true;
    with_gaps.remove(gap.channel);
    all_repaired = all_repaired && gap.repaired;
    if (!with_gaps.empty()) return;
    if (!in_gap()) life().gaps.push_back({{gap.at}, gap.at});
    life().gaps.back().open.to = life().gaps.back().open_until = gap.at;
    life().gaps.back().repaired = std::exchange(all_repaired, true);
  }
  void operator()(const recording::StillInGap& still) const {
    if (in_gap()) life().gaps.back().open_until = still.at;
  }
  void operator()(const recording::EventsLost& /*lost*/) {
    with_gaps = {};
    after_gap = true;
    if (in_gap()) life().gaps.back().open.to = life().gaps.back().told;
  }
  void operator()(const recording::SilenceBegan& silence) const {
    if (silence.channel == *channels.begin()) life().silences.push_back({silence.at});
  }
  void operator()(const recording::SilenceEnded& silence) const {
    if (silence.channel == *channels.begin()) life().silences.back().to = silence.at;
  }
  void operator()(const recording::DeafnessChanged& change) const {
    record->deafness.note(change.at, change.deaf);
  }
  void operator()(const recording::PacketsDropped& drops) const {
    record->dropped.insert(record->dropped.end(), drops.packets.begin(), drops.packets.end());
  }
  void operator()(const recording::PinAborted& abort) const {
    if (abort.at <= end && abort.purpose == recording::Purpose::kPinned) record->pin_aborts.push_back(abort);
  }
  void operator()(const recording::ReadRefused& refusal) const { record->refusals.push_back(refusal); }
  void operator()(const recording::Usage& usage) const { life().usage = usage; }
};

}  // namespace

std::vector<Life::Step>::const_iterator Life::first_step_at(std::uint64_t version) const {
  return std::ranges::lower_bound(steps, version, {}, [](const Step& step) { return step.readable.version; });
}

std::vector<Life::Step>::const_iterator Life::first_step_after(recording::Time time) const {
  return std::ranges::upper_bound(steps, time, {}, [](const Step& step) { return step.readable.at; });
}

PlannedPortfolio planned(recording::Portfolio portfolio, const KeyRouter& router) {
  ChannelSet channels;
  for (const std::string& key : portfolio.keys) channels.add(router.channel_of(key));
  std::vector<workload::Digest> keys;
  std::ranges::transform(std::exchange(portfolio.keys, {}), std::back_inserter(keys), workload::digest_text);
  return {std::move(portfolio), std::move(keys), channels};
}

TerminalRecord::TerminalRecord(const recording::RunFolder& run, std::size_t terminal, recording::Time end,
                               const workload::LinkProfile& link)
    : number(terminal), heard(link.heard_by(terminal)), log_(run.terminal(terminal, "log")), end_(end) {
  const KeyRouter router(link.channels);
  recording::read_events(
      run.terminal(terminal, "plan"),
      [&](recording::Portfolio& portfolio) { portfolios.push_back(planned(std::move(portfolio), router)); },
      [this](const recording::PowerOn& planned) { power_on = planned.at; },
      [this](const recording::Ask& ask) { asks.push_back(ask); });
  recording::read_events(log_, LogReader{this, end, heard});
}

std::vector<Life> TerminalRecord::lives_on(ChannelIndex channel) const {
  TerminalRecord part;
  recording::read_events(log_, LogReader{&part, end_, ChannelSet::only(channel)});
  return std::move(part.lives);
}

}  // namespace kestrel::lab::check
