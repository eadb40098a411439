// How fresh terminals kept, how they recovered from failovers, and what they cost.
#pragma once

#include "lab/bench/check/terminal_promises.h"

namespace kestrel::lab::check {

class TerminalFigures {
 public:
  explicit TerminalFigures(const Evidence& evidence) : evidence_(evidence) {}

  void add(const TerminalRecord& terminal);
  void describe(Result& result) const;

 private:
  void add_ages(const Life& life);
  void add_failover(const Life& life, const recording::FaultMade& fault);

  const Evidence& evidence_;
  Histogram ages_;
  Histogram failovers_;
  Histogram full_restarts_;
  std::map<const recording::FaultMade*, std::pair<Histogram, std::uint64_t>>
      by_fault_;  ///< With the caches dropped.
  std::uint64_t terminals_ = 0;
  std::uint64_t gaps_ = 0;
  std::uint64_t gaps_abandoned_ = 0;
  std::uint64_t abandoned_in_failover_ = 0;
  double processor_shares_ = 0;
  recording::Usage totals_;
};

}  // namespace kestrel::lab::check
