#include "lab/check/terminal_record.h"

#include <algorithm>

namespace kestrel::lab {
namespace {

/// Applies one terminal's events to its record.
struct LogReader {
  TerminalRecord* record = nullptr;
  Time end;
  bool after_gap = false;

  [[nodiscard]] Life& life() const { return record->lives.back(); }
  [[nodiscard]] bool in_gap() const {
    return !life().gaps.empty() && life().gaps.back().open.to == Time::max();
  }

  void operator()(const Started& started) const {
    // A process that was stopped is known to have lived only until its last report.
    if (!record->lives.empty()) life().on.to = std::max(life().on.from, life().usage.at);
    record->lives.push_back({.on = {started.at, end}});
  }
  void operator()(const Answered& answer) const { life().answers.push_back(answer); }
  void operator()(const Readable& readable) {
    life().steps.push_back({readable, std::exchange(after_gap, false)});
  }
  void operator()(const GapOpened& gap) {
    after_gap = true;
    if (!in_gap()) life().gaps.push_back({{gap.at}, gap.told});
  }
  void operator()(const GapClosed& gap) {
    after_gap = true;
    if (!in_gap()) life().gaps.push_back({{gap.at}, gap.at});
    life().gaps.back().open.to = life().gaps.back().open_until = gap.at;
    life().gaps.back().repaired = gap.repaired;
  }
  void operator()(const StillInGap& still) const {
    if (in_gap()) life().gaps.back().open_until = still.at;
  }
  void operator()(const EventsLost& /*lost*/) {
    after_gap = true;
    if (in_gap()) life().gaps.back().open.to = life().gaps.back().told;
  }
  void operator()(const SilenceBegan& silence) const { life().silences.push_back({silence.at}); }
  void operator()(const SilenceEnded& silence) const { life().silences.back().to = silence.at; }
  void operator()(const PacketsDropped& drops) const {
    record->dropped.insert(record->dropped.end(), drops.packets.begin(), drops.packets.end());
  }
  void operator()(const PinAborted& abort) const { record->pins_aborted += abort.at <= end ? 1 : 0; }
  void operator()(const ReadRefused& refusal) const { record->refusals.push_back(refusal); }
  void operator()(const Usage& usage) const { life().usage = usage; }
};

}  // namespace

TerminalRecord::TerminalRecord(const RunFolder& run, std::size_t terminal, Time end) : number(terminal) {
  const auto add_portfolio = [this](Portfolio& portfolio) {
    PlannedPortfolio& planned = portfolios.emplace_back();
    std::ranges::transform(std::exchange(portfolio.keys, {}), std::back_inserter(planned.keys), digest_text);
    planned.shape = std::move(portfolio);
  };
  read_events(
      run.terminal(terminal, "plan"), add_portfolio,
      [this](const PowerOn& planned) { power_on = planned.at; },
      [this](const Ask& ask) { asks.push_back(ask); });
  read_events(run.terminal(terminal, "log"), LogReader{this, end});
}

}  // namespace kestrel::lab
