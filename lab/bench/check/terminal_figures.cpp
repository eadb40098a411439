#include "lab/bench/check/terminal_figures.h"

namespace kestrel::lab::check {
using namespace std::chrono_literals;

void TerminalFigures::add(const TerminalRecord& terminal) {
  Duration processor{};
  Duration lab_processor{};
  Duration lived{};
  std::uint64_t resident_bytes = 0;
  for (const Life& life : terminal.lives) {
    const Duration delay = evidence_.link.delay_of(terminal.heard);
    add_ages(life, delay, ages_);
    if (life.awaits_versions) add_ages(life, delay, awaited_ages_);
    for (const recording::FaultMade& fault : evidence_.faults) add_failover(life, fault);
    gaps_ += life.gaps.size();
    gaps_abandoned_ += std::ranges::count_if(
        life.gaps, [](const Gap& gap) { return !gap.repaired && gap.open.to != recording::Time::max(); });
    processor += life.usage.processor;
    lab_processor += life.usage.lab_processor;
    lived += std::max(life.usage.at - life.on.from, Duration::zero());
    resident_bytes = std::max(resident_bytes, life.usage.peak_resident_bytes);
    totals_.packets += life.usage.packets;
    totals_.packets_dropped += life.usage.packets_dropped;
    totals_.kernel_drops += life.usage.kernel_drops;
    totals_.pages_loaded += life.usage.pages_loaded;
    totals_.pages_revalidated += life.usage.pages_revalidated;
  }
  if (lived == Duration::zero()) return;
  for (Cost* cost : {&cost_, &by_group_[evidence_.link.group_of(terminal.number)]}) {
    ++cost->terminals;
    cost->peak_resident_bytes = std::max(cost->peak_resident_bytes, resident_bytes);
    cost->shares += seconds(processor) / seconds(lived);
    cost->lab_shares += seconds(lab_processor) / seconds(lived);
  }
}

// Every update that was sent once the terminal was first readable, and that became readable in its life.
void TerminalFigures::add_ages(const Life& life, Duration delay, Histogram& ages) const {
  if (life.steps.empty()) return;
  auto step = life.steps.begin();
  for (const auto& receipt : evidence_.publishing.receipts()) {
    if (receipt.sent < life.steps.front().readable.at) continue;
    while (step != life.steps.end() && step->readable.version < receipt.version) ++step;
    if (step != life.steps.end()) {
      ages.add(step->readable.at - receipt.sent - delay, receipt.records);
    } else if (life.on.to - receipt.acknowledged > 10s + delay) {
      ages.add_endless(receipt.records);
    }
  }
}

// Only terminals that were current when the fault came are timed.
void TerminalFigures::add_failover(const Life& life, const recording::FaultMade& fault) {
  if (!fault.lost_broadcaster && !fault.lost_all) return;
  const auto next = life.first_step_after(fault.at);
  if (next == life.steps.begin() || fault.at - std::prev(next)->readable.at > 500ms) return;
  const auto step = life.first_step_at(evidence_.air.first_made_after(fault.at));
  const bool recovered = step != life.steps.end();
  if (!recovered && life.on.to - fault.at < (fault.lost_all ? 90s : 20s)) return;
  auto& [times, caches_dropped] = by_fault_[&fault];
  for (Histogram* spread : {&times, fault.lost_all ? &full_restarts_ : &failovers_}) {
    recovered ? spread->add(step->readable.at - fault.at) : spread->add_endless();
  }
  if (!recovered) return;
  const auto dropped = std::ranges::count_if(life.gaps, [&](const Gap& gap) {
    return !gap.repaired && gap.open.from >= fault.at && gap.open.from <= step->readable.at;
  });
  caches_dropped += dropped;
  if (!fault.lost_all) abandoned_in_failover_ += dropped;
}

void TerminalFigures::describe(Result& result) const {
  result["age_ms"] = ages_.summary(1ms);
  result["awaited_age_ms"] = awaited_ages_.summary(1ms);
  result["terminal_rss_mb"] = cost_.resident_mb();
  result["terminal_cpu_share"] = cost_.mean(cost_.shares);
  result["lab"]["terminal_cpu_share"] = cost_.mean(cost_.lab_shares);
  for (std::size_t group = 0; group < by_group_.size(); ++group) {
    const Cost& cost = by_group_[group];
    result["groups"][group].update({{"terminals", cost.terminals},
                                    {"cache_bytes", evidence_.link.groups[group].cache_bytes},
                                    {"rss_mb", cost.resident_mb()},
                                    {"product_cpu_share", cost.mean(cost.shares - cost.lab_shares)}});
  }
  result["failover_s"] = failovers_.summary(1s);
  result["full_restart_s"] = full_restarts_.summary(1s);
  result["failovers"] = Result::array();
  for (const auto& [fault, outcome] : by_fault_) {
    result["failovers"].push_back({{"at_s", seconds(fault->at - evidence_.run.from)},
                                   {"fault", fault->description},
                                   {"failover_s", outcome.first.summary(1s)},
                                   {"caches_dropped", outcome.second}});
  }
  result["terminals"].update({{"count", cost_.terminals},
                              {"product_cpu_share", cost_.mean(cost_.shares - cost_.lab_shares)},
                              {"gaps", gaps_},
                              {"gaps_not_repaired", gaps_abandoned_},
                              {"caches_dropped_in_failover", abandoned_in_failover_},
                              {"pages_loaded", totals_.pages_loaded},
                              {"pages_revalidated", totals_.pages_revalidated},
                              {"injected_loss", share(totals_.packets_dropped, totals_.packets)},
                              {"kernel_drops", totals_.kernel_drops}});
}

}  // namespace kestrel::lab::check
