// How fresh terminals kept, how they recovered from failovers, and what they cost.
#pragma once

#include "lab/bench/check/terminal_promises.h"

namespace kestrel::lab::check {

class TerminalFigures {
 public:
  explicit TerminalFigures(const Evidence& evidence)
      : evidence_(evidence), by_group_(evidence.link.groups.size()) {}

  void add(const TerminalRecord& terminal);
  void describe(Result& result) const;

 private:
  struct Cost {
    std::uint64_t terminals = 0;
    std::uint64_t peak_resident_bytes = 0;
    double shares = 0;      ///< Of a core, summed over the terminals.
    double lab_shares = 0;  ///< The lab's part of those.

    [[nodiscard]] double mean(double sum) const {
      return terminals == 0 ? 0 : sum / static_cast<double>(terminals);
    }
    [[nodiscard]] double resident_mb() const { return static_cast<double>(peak_resident_bytes) / 1e6; }
  };

  void add_ages(const Life& life, Duration delay, Histogram& ages) const;
  void add_failover(const Life& life, const recording::FaultMade& fault);

  const Evidence& evidence_;
  Histogram ages_;
  Histogram awaited_ages_;  ///< The rest also count time in which nobody asked.
  Histogram failovers_;
  Histogram full_restarts_;
  std::map<const recording::FaultMade*, std::pair<Histogram, std::uint64_t>>
      by_fault_;  ///< With the caches dropped.
  Cost cost_;
  std::vector<Cost> by_group_;
  std::uint64_t gaps_ = 0;
  std::uint64_t gaps_abandoned_ = 0;
  std::uint64_t abandoned_in_failover_ = 0;
  recording::Usage totals_;
};

}  // namespace kestrel::lab::check
