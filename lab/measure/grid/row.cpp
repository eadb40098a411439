#include "lab/measure/grid/row.h"

#include "base/os/scratch_folder.h"
#include "lab/measure/grid/air_account.h"
#include "lab/measure/grid/answer_check.h"
#include "lab/measure/grid/figures.h"
#include "lab/workload/generate/workload.h"

namespace kestrel::lab::grid {
namespace {

using namespace std::chrono_literals;
using updater::SimulatedAir;

constexpr std::size_t kAnalysts = 2;
constexpr Duration kStallPeriod = 400ms;
/// Updates are written this far ahead of the terminals, so that the sender never meets the end of their file.
constexpr std::chrono::seconds kUpdatesAhead = 5s;

std::size_t traders_in(const Cell& cell, const Settings& settings) {
  return static_cast<std::size_t>(static_cast<double>(settings.terminals) * cell.sky->crowd);
}

generate::Scenario scenario_of(const Cell& cell, const Settings& settings) {
  generate::Scenario scenario = cell.scenario(settings.scale);
  scenario.seed = settings.seed;
  scenario.tail_seconds = settings.patience_s.value_or(scenario.tail_seconds);
  scenario.seconds = static_cast<int>(kFirstRead / 1s) + settings.seconds;
  // The same for all weathers, so that a cell's reads do not depend on which others are played.
  scenario.terminals = Scripts::terminals_to_generate(settings);
  return scenario;
}

const std::filesystem::path& with_rules(const std::filesystem::path& workload, const Cell& cell,
                                        const Settings& settings) {
  if (settings.valuations) generate::write_valuation_rules(scenario_of(cell, settings), workload);
  return workload;
}

class Row {
 public:
  Row(std::span<const Cell> cells, const Settings& settings)
      : cells_(cells),
        settings_(settings),
        workload_(folder_.path() / "workload"),
        writer_(scenario_of(cells.front(), settings), workload_),
        layout_(workload_),
        scripts_(with_rules(workload_, cells.front(), settings), settings) {
    writer_.write_updates_until(kUpdatesAhead);
    broadcast::AirSettings air = updater::air_settings(workload_);
    air.hot_records = static_cast<std::size_t>(static_cast<double>(air.hot_records) * settings.scale);
    air.design_loss = cells.front().declared.loss;
    air.design_burst = cells.front().declared.burst;
    if (settings.air.price_period_s) air.price_period = from_seconds(*settings.air.price_period_s);
    air_.emplace(workload_, air);
    for (const Cell& cell : cells) add_terminals(cell);
  }

  /// The sender makes the next second of the air while the terminals hear this one.
  void play(const ForEach& for_each) {
    std::vector<Packet> sent;
    for (std::chrono::seconds until{};; until += 1s) {
      std::vector<PlayedTerminal*> playing;
      for (auto& terminals : terminals_) {
        for (PlayedTerminal& terminal : terminals) {
          if (!terminal.done()) playing.push_back(&terminal);
        }
      }
      if (until == kFirstRead || playing.empty()) account_.mark(air_.value());
      if (playing.empty()) return air_.reset();
      std::vector<Packet> next;
      for_each(2 + playing.size(), [&](std::size_t task) {
        if (task == 0) send(until + 1s, next);
        if (task == 1) writer_.write_updates_until(until + kUpdatesAhead);
        if (task >= 2) playing[task - 2]->play(sent, until);
      });
      sent = std::move(next);
    }
  }

  [[nodiscard]] std::vector<check::Result> judge() const {
    std::vector<Verdict> verdicts(cells_.size());
    AnswerCheck check(scripts_.portfolios());
    for (std::size_t cell = 0; cell < cells_.size(); ++cell) {
      for (const PlayedTerminal& terminal : terminals_[cell]) {
        for (const ReadRecord& read : terminal.record().reads) check.add(read, verdicts[cell]);
      }
    }
    check.run(workload_, committed_at_);
    std::vector<check::Result> results;
    for (std::size_t index = 0; const Cell& cell : cells_) {
      results.push_back({{"cell", cell.name()},
                         {"market_mb", cell.market->coded_mb},
                         {"cache_mb", cell.market->cache_mb},
                         {"floor_s", cell.floor_s()},
                         {"design_loss", cell.declared.loss},
                         {"design_burst_ms", cell.declared.burst / 1ms},
                         {"air", account_.figures(settings_.scale)},
                         {"violations", verdicts[index].violations},
                         {"answers_checked", verdicts[index].answers_checked}});
      results.back().update(
          figures_of(terminals_[index++], scripts_.portfolios(), committed_at_, settings_.scale));
    }
    return results;
  }

 private:
  void add_terminals(const Cell& cell) {
    const generate::Scenario scenario = scenario_of(cell, settings_);
    // A smaller market is less work, so the processor is slowed in proportion, as the link is.
    const Surroundings surroundings{layout_, scripts_.portfolios(), settings_.slowdown / settings_.scale,
                                    scenario.tail_seconds * 1s, settings_.spare_core};
    workload::LinkProfile link = link_of(scenario);
    std::deque<PlayedTerminal>& terminals = terminals_.emplace_back();
    link.terminals = traders_in(cell, settings_);
    for (std::size_t number = 0; number < link.terminals; ++number)
      terminals.emplace_back(surroundings, link, number, scripts_.trader(number, link.terminals));
    link.terminals = std::min(kAnalysts, settings_.snapshots);
    ++link.seed;
    for (std::size_t number = 0; number < link.terminals; ++number)
      terminals.emplace_back(surroundings, link, number, scripts_.analyst(number, link.terminals));
  }

  void send(Duration until, std::vector<Packet>& sent) {
    if (std::ranges::count(settings_.takeovers_s, until / 1s - 1) > 0) air_.value().lose_sender();
    for (SimulatedAir& air = air_.value(); air.elapsed() < until;) {
      const bool held_up = air.elapsed() % kStallPeriod < kStallPeriod * settings_.stalls;
      for (Bytes& datagram : air.step(held_up)) {
        account_.add(datagram);
        sent.push_back({air.elapsed(), std::make_shared<const Bytes>(std::move(datagram))});
      }
      committed_at_.resize(air.store().version() + 1, air.elapsed());
    }
  }

  std::span<const Cell> cells_;
  const Settings& settings_;
  os::ScratchFolder folder_;
  std::filesystem::path workload_;
  generate::WorkloadWriter writer_;
  workload::Layout layout_;
  Scripts scripts_;
  std::optional<SimulatedAir> air_;  ///< Let go before the model is built, which takes as much memory.
  AirAccount account_;
  std::vector<Duration> committed_at_;
  std::deque<std::deque<PlayedTerminal>> terminals_;  ///< By cell.
};

}  // namespace

std::vector<check::Result> play_row(std::span<const Cell> cells, const Settings& settings,
                                    const ForEach& for_each) {
  std::optional<Row> row;
  std::vector<check::Result> results;
  for_each(1, [&](std::size_t) { row.emplace(cells, settings); });
  row.value().play(for_each);
  for_each(1, [&](std::size_t) { results = row.value().judge(); });
  return results;
}

}  // namespace kestrel::lab::grid
