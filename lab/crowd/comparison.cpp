#include "lab/crowd/comparison.h"

#include <fmt/format.h>

#include "lab/crowd/listener.h"
#include "lab/crowd/real_run.h"
#include "lab/crowd/wait_model.h"
#include "lab/parallel.h"

namespace kestrel::lab::crowd {
namespace {

using namespace std::chrono_literals;

constexpr std::array kColumns = {"processes", "model_same_packets", "model_own_draws"};
constexpr Duration kCloseWaits = 1s;
constexpr std::size_t kExamples = 10;

/// Puts a real terminal's reads to the model.
class Twin {
 public:
  Twin(const AirMap& air, const RealTerminal& real)
      : air_(air),
        real_(real),
        standing_(real.standing ? Needs(air, real.standing->keys, !real.standing->prices)
                                : Needs(air, {}, true)) {
    for (const recording::Portfolio& portfolio : real.asked_for)
      needs_.emplace_back(air, portfolio.keys, !portfolio.prices);
  }

  [[nodiscard]] Account play(const LostPackets& lost) const {
    const Hearing hearing = listen(air_, lost, real_.in_step);
    Account account{
        .watched = real_.account.watched, .reads = real_.account.reads, .unnoticed = hearing.unnoticed};
    standing_.add_gaps(hearing, account);
    for (std::size_t read = 0; read < needs_.size(); ++read)
      account.reads[read].wait = needs_[read].wait(hearing, account.reads[read].asked);
    return account;
  }

 private:
  const AirMap& air_;
  const RealTerminal& real_;
  std::vector<Needs> needs_;
  Needs standing_;
};

/// Counts where a process and its twin on the same packets agree. Any thread may add to it.
class Agreement {
 public:
  void add(const RealTerminal& terminal, const Account& model) {
    const std::scoped_lock lock(mutex_);
    const Account& real = terminal.account;
    const auto same = [&](auto counts) {
      return std::ranges::count_if(real.gaps, counts) == std::ranges::count_if(model.gaps, counts);
    };
    note("terminals_with_the_same_gaps", real.gaps.size() == model.gaps.size());
    note("terminals_with_the_same_long_gaps", same(&Gap::is_long));
    note("terminals_with_the_same_gaps_abandoned", same(&Gap::abandoned));
    note("terminals_without_kernel_drops", terminal.kernel_drops == 0);
    for (std::size_t place = 0; place < real.reads.size(); ++place)
      add_read(terminal.number, real.reads[place], model.reads[place].wait);
  }

  void describe(Figures& figures) const {
    figures["agreement"] = Figures::object();
    for (const auto& [name, counts] : counts_)
      figures["agreement"][name] = fmt::format("{} of {}", counts.first, counts.second);
    figures["furthest_apart"] = Figures::array();
    for (const auto& example : furthest_) figures["furthest_apart"].push_back(example.second);
  }

 private:
  void note(const std::string& name, bool agrees) {
    counts_[name].first += agrees ? 1 : 0;
    ++counts_[name].second;
  }

  void add_read(std::size_t terminal, const Waited& real, Duration modelled) {
    const Duration apart = std::chrono::abs(real.wait - modelled);
    note("reads_within_1_s", apart < kCloseWaits);
    if (std::max(real.wait, modelled) >= kCloseWaits) note("slow_reads_within_1_s", apart < kCloseWaits);
    if (apart < kCloseWaits) return;
    const auto spelled = [](Duration wait) {
      return wait == kNever ? "to the end" : fmt::format("{:.2f} s", seconds(wait));
    };
    furthest_.emplace(
        apart,
        fmt::format("terminal {}, {} at {:.2f} s of the air: waited {}, and the model {}", terminal,
                    kReadKindNames[real.kind], seconds(real.asked), spelled(real.wait), spelled(modelled)));
    if (furthest_.size() > kExamples) furthest_.erase(std::prev(furthest_.end()));
  }

  std::mutex mutex_;
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> counts_;
  std::multimap<Duration, std::string, std::greater<>> furthest_;
};

std::string cell(const Figures& figure) {
  if (figure.is_null()) return "unfinished";
  return figure.is_number_float() ? fmt::format("{:.5g}", figure.get<double>()) : figure.dump();
}

}  // namespace

Outcome compare_with_run(const std::filesystem::path& recording, const recording::RunFolder& run,
                         const workload::LinkProfile& link, Duration warm_up, std::size_t threads) {
  const AirMap air = map_air(recording, warm_up);
  const RealRun real_run(run, link, air, warm_up);
  const Stretch watched = real_run.watched();
  std::array tallies{Tally(watched), Tally(watched), Tally(watched)};
  Agreement agreement;
  const std::vector<std::size_t> numbers = run.terminals();
  for_each_number(numbers.size(), threads, [&](std::size_t place) {
    const std::optional<RealTerminal> real = real_run.terminal(numbers[place]);
    if (!real) return;
    const Twin twin(air, *real);
    const Account same_packets = twin.play(real->lost);
    const workload::Weather weather(link, real->number);
    tallies[0].add(real->account);
    tallies[1].add(same_packets);
    tallies[2].add(twin.play(draw_losses(air, weather, real->in_step, real_run.zero())));
    agreement.add(*real, same_packets);
  });
  Outcome outcome;
  for (std::size_t column = 0; column < kColumns.size(); ++column) {
    outcome.figures[kColumns[column]] = tallies[column].summary(air.beacon.cycle);
    outcome.curves[kColumns[column]] = tallies[column].curves();
  }
  agreement.describe(outcome.figures);
  return outcome;
}

std::string side_by_side(const Figures& figures) {
  constexpr std::string_view kRow = "{:<44}{:>12}{:>20}{:>18}\n";
  std::string text = fmt::format(kRow, "", kColumns[0], kColumns[1], kColumns[2]);
  const Figures rows = figures[kColumns[0]].flatten();
  for (const auto& row : rows.items()) {
    const auto at = [&](std::size_t column) {
      return cell(figures[kColumns[column]].value(Figures::json_pointer(row.key()), Figures()));
    };
    text += fmt::format(kRow, row.key().substr(1), at(0), at(1), at(2));
  }
  text += "\nThe model's waits leave out the time to decode and to be scheduled.\n\n";
  for (const auto& row : figures["agreement"].items())
    text += fmt::format("{:<44}{}\n", row.key(), row.value().get<std::string>());
  for (const Figures& example : figures["furthest_apart"]) text += example.get<std::string>() + '\n';
  return text;
}

}  // namespace kestrel::lab::crowd
