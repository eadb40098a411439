// kestrel-lab peer: what a workload's reads would wait on a carousel of compressed snapshots.
#include "lab/command.h"

#include <set>

#include "base/os/scratch_folder.h"
#include "base/os/stop_signal.h"
#include "lab/bench/check/check.h"
#include "lab/bench/check/wait_figures.h"
#include "lab/bench/run/options.h"
#include "lab/bench/run/stage.h"
#include "lab/measure/peer/carousel.h"

namespace kestrel::lab::peer {
namespace {

using namespace std::chrono_literals;

struct PeerSettings {
  std::filesystem::path workload;
  recording::PlanSettings plan{.terminals = 20};
  std::string parity = "8x10/128";
  int level = 19;
  bool json = false;
};

/// Each pass is taken to hold the market as it stood when that pass began, as if compressing took no time.
class PeerFigures {
 public:
  PeerFigures(const workload::LinkProfile& link, recording::Time start, std::vector<Pass> passes,
              bool fits_cache)
      : delay_(link.delay), start_(start), passes_(std::move(passes)), fits_cache_(fits_cache) {}

  void add(std::size_t index, const check::TerminalRecord& terminal) {
    std::map<std::uint32_t, recording::Time> first_asked;
    for (const recording::Ask& ask : terminal.asks) {
      if (ask.purpose == recording::Purpose::kPinned || ask.purpose == recording::Purpose::kPowerOnWatchlist)
        continue;
      const recording::Time due = start_ + ask.due;
      const recording::Time on = start_ + terminal.power_on;
      const auto [asked, first] = first_asked.emplace(ask.portfolio, due);
      // Without room for the snapshot, a terminal picks the records it wants out of a whole pass.
      const Pass* pass = pass_for(index, fits_cache_ ? on : asked->second, due);
      check::Histogram& waits = waits_[check::kind_of(ask, terminal.portfolios[ask.portfolio].shape,
                                                      due - on >= check::kTuningIn, !first)];
      if (pass == nullptr) {
        waits.add_endless();
        continue;
      }
      const recording::Time answered = std::max(due, pass->on_air.to + delay_);
      waits.add(answered - due);
      ages_.add(answered - pass->on_air.from);
    }
  }

  [[nodiscard]] check::Result describe() const {
    check::Result result;
    for (const auto& [kind, waits] : waits_) result["wait_s"][kind] = waits.summary(1s);
    result["answer_age_s"] = ages_.summary(1s);
    check::Histogram lengths;
    std::uint64_t lost = 0;
    for (const Pass& pass : passes_) {
      lengths.add(pass.on_air.to - pass.on_air.from);
      lost += std::ranges::count(pass.received, false);
    }
    result["pass_s"] = lengths.summary(1s);
    result["passes_lost_share"] = check::share(lost, passes_.size() * passes_.front().received.size());
    return result;
  }

 private:
  /// Of the passes that the terminal heard from their start, the last that was in by `due`, or else the next.
  [[nodiscard]] const Pass* pass_for(std::size_t terminal, recording::Time listening,
                                     recording::Time due) const {
    const Pass* best = nullptr;
    for (const Pass& pass : passes_) {
      if (!pass.received[terminal] || pass.on_air.from + delay_ < listening) continue;
      if (best == nullptr || pass.on_air.to + delay_ <= due) best = &pass;
    }
    return best;
  }

  Duration delay_;
  recording::Time start_;
  std::vector<Pass> passes_;
  bool fits_cache_;
  std::map<std::string, check::Histogram> waits_;
  check::Histogram ages_;
};

/// Goes on until every terminal has had a whole pass after the last read, for 600 s at the most.
std::vector<Pass> turn(Carousel& carousel, recording::Time start, recording::Time last_read,
                       std::size_t terminals) {
  std::vector<Pass> passes;
  std::set<std::size_t> served;
  while (served.size() < terminals && recording::now() < last_read + 600s) {
    if (os::stop_requested()) throw InputError("interrupted");
    const Pass& pass = passes.emplace_back(carousel.send_once(start));
    for (std::size_t index = 0; index < terminals; ++index) {
      if (pass.on_air.from >= last_read && pass.received[index]) served.insert(index);
    }
  }
  return passes;
}

check::Result run_peer(const PeerSettings& settings) {
  bench::enter_private_network();
  os::catch_stop_signals();
  const os::ScratchFolder scratch;
  const recording::RunFolder run{scratch.path()};
  const workload::LinkProfile link = workload::read_link_profile(settings.workload);
  const Duration asking = recording::write_plans(settings.workload, run, settings.plan);
  const auto terminals = run.terminals();

  bench::tell("compressing the snapshot");
  const auto snapshot = run.path / "snapshot.zst";
  const recording::Time began = recording::now();
  bench::run_to_end(
      {"zstd", fmt::format("-{}", settings.level), "-T0", settings.workload / "records.csv", "-o", snapshot},
      run.path / "zstd.out");
  const Duration compressing = recording::now() - began;

  bench::tell(fmt::format("sending it to {} terminals for {:.0f} s", terminals.size(), seconds(asking)));
  Carousel carousel(link, run, snapshot, settings.parity);
  const recording::Time start = recording::now();
  PeerFigures figures(link, start, turn(carousel, start, start + asking, terminals.size()),
                      file_size(snapshot) <= link.terminal_cache_bytes);
  for (std::size_t index = 0; index < terminals.size(); ++index) {
    figures.add(index, check::TerminalRecord(run, terminals[index], recording::Time::max()));
  }
  check::Result result = figures.describe();
  result.update({{"snapshot_mb", static_cast<double>(file_size(snapshot)) / 1e6},
                 {"compressing_s", seconds(compressing)},
                 {"air_mbit_s", static_cast<double>(carousel.busiest_second_bytes()) * 8 / 1e6},
                 {"missed_by_the_link", carousel.missed_by_the_link()},
                 {"packets_over_rate", carousel.packets_over_rate()}});
  return result;
}

void add_peer(CLI::App& app) {
  auto settings = std::make_shared<PeerSettings>();
  CLI::App& command =
      *app.add_subcommand("peer", "Time the workload's reads on udpcast looping a zstd snapshot");
  bench::add_workload(command, settings->workload);
  bench::add_plan_options(command, settings->plan);
  command.get_option("--terminals")->check(CLI::Range(1, 200));
  command.add_option("--fec", settings->parity, "udp-sender's parity")->capture_default_str();
  command.add_option("--level", settings->level, "zstd's level")
      ->check(CLI::Range(1, 19))
      ->capture_default_str();
  command.add_flag("--json", settings->json, "Print the result as JSON");
  command.callback([settings] { check::print_result(run_peer(*settings), settings->json); });
}

const Registration kPeer(add_peer);

}  // namespace
}  // namespace kestrel::lab::peer
