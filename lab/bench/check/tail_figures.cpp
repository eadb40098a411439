#include "lab/bench/check/tail_figures.h"

namespace kestrel::lab::check {
namespace {

constexpr std::ptrdiff_t kSlowestNamed = 5;

Duration time_in_both(Spell one, Spell other) {
  const recording::Time from = std::max(one.from, other.from);
  const recording::Time to = std::min(one.to, other.to);
  return from < to ? to - from : Duration{};
}

}  // namespace

Circumstances circumstances_of(Spell read, const Life& life, std::span<const Spell> snapshots,
                               std::span<const recording::FaultMade> faults) {
  Circumstances found;
  for (const Gap& gap : life.gaps) found.in_gaps += time_in_both(read, gap.open);
  found.met_fault = std::ranges::any_of(
      faults, [&](const recording::FaultMade& fault) { return read.from <= fault.at && fault.at < read.to; });
  found.beside_snapshot =
      std::ranges::any_of(snapshots, [&](Spell pinned) { return time_in_both(read, pinned) > Duration{}; });
  if (life.usage.at > life.on.from)
    found.processor_share = seconds(life.usage.processor) / seconds(life.usage.at - life.on.from);
  return found;
}

void TailFigures::add(const std::string& kind, std::optional<Duration> wait, Circumstances circumstances) {
  reads_[kind].push_back({wait, circumstances});
}

Result TailFigures::means_of(std::span<const Read> reads) {
  const auto mean = [&](auto figure) {
    double sum = 0;
    for (const Read& read : reads) sum += static_cast<double>(figure(read.circumstances));
    return reads.empty() ? 0 : sum / static_cast<double>(reads.size());
  };
  return {{"in_gaps_s", mean([](const Circumstances& each) { return seconds(each.in_gaps); })},
          {"met_fault", mean(std::mem_fn(&Circumstances::met_fault))},
          {"beside_snapshot", mean(std::mem_fn(&Circumstances::beside_snapshot))},
          {"cpu_share", mean(std::mem_fn(&Circumstances::processor_share))}};
}

void TailFigures::describe(Result& result) const {
  result["tails"] = Result::object();
  for (auto [kind, reads] : reads_) {
    std::ranges::sort(reads, {}, [](const Read& read) { return read.wait.value_or(Duration::max()); });
    Histogram waits;
    for (const Read& read : reads) read.wait ? waits.add(*read.wait) : waits.add_endless();
    const std::size_t quick = reads.size() * 9 / 10;
    result["tails"][kind] = {{"wait_s", waits.summary(std::chrono::seconds(1), {50, 90, 99})},
                             {"slowest_tenth", means_of(std::span(reads).subspan(quick))},
                             {"rest", means_of(std::span(reads).first(quick))}};
    for (auto read = reads.rbegin(); read != reads.rend() && read - reads.rbegin() < kSlowestNamed; ++read) {
      result["tails"][kind]["slowest"].push_back(
          {{"terminal", read->circumstances.terminal},
           {"due_s", seconds(read->circumstances.due)},
           {"wait_s", read->wait ? seconds(*read->wait) : Histogram::kEndless}});
    }
  }
}

}  // namespace kestrel::lab::check
