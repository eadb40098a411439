// What sets the slowest reads of each kind apart from the rest.
#pragma once

#include <map>

#include "lab/bench/check/histogram.h"
#include "lab/bench/check/terminal_record.h"

namespace kestrel::lab::check {

/// What went on around one read.
struct Circumstances {
  Duration in_gaps{};
  bool met_fault = false;
  bool beside_snapshot = false;
  double processor_share = 0;  ///< Of its terminal, over that process's life.
  std::size_t terminal = 0;
  Duration due{};  ///< From the run's start.
};

/// `snapshots` are the times for which the terminal's pinned reads were open.
Circumstances circumstances_of(Spell read, const Life& life, std::span<const Spell> snapshots,
                               std::span<const recording::FaultMade> faults);

class TailFigures {
 public:
  /// A read that never ended has no `wait`.
  void add(const std::string& kind, std::optional<Duration> wait, Circumstances circumstances);
  void describe(Result& result) const;

 private:
  struct Read {
    std::optional<Duration> wait;
    Circumstances circumstances;
  };
  static Result means_of(std::span<const Read> reads);

  std::map<std::string, std::vector<Read>> reads_;
};

}  // namespace kestrel::lab::check
