// One terminal's plan and log, in memory.
#pragma once

#include "lab/recording/event_log.h"

namespace kestrel::lab {

/// From `from` until just before `to`.
struct Spell {
  Time from;
  Time to = Time::max();
};

struct Gap {
  Spell open;
  Time told;
  bool repaired = false;
  Time open_until;  ///< For certain. A gap that was never seen to close may have closed unrecorded.
};

/// From one start of the process to the next. Everything is in the order recorded.
struct Life {
  struct Step {
    Readable readable;
    bool after_gap = false;  ///< Since the step before.
  };
  Spell on;
  std::vector<Step> steps;
  std::vector<Gap> gaps;
  std::vector<Spell> silences;
  std::vector<Answered> answers;
  Usage usage;
};

struct PlannedPortfolio {
  Portfolio shape;  ///< Without its keys.
  std::vector<Digest> keys;
};

struct TerminalRecord {
  /// `end` is when the run ended.
  TerminalRecord(const RunFolder& run, std::size_t terminal, Time end);

  std::size_t number;
  Duration power_on{};
  std::vector<PlannedPortfolio> portfolios;  ///< By id.
  std::vector<Ask> asks;                     ///< By id.
  std::vector<Life> lives;
  std::vector<Digest> dropped;
  std::size_t pins_aborted = 0;
  std::vector<ReadRefused> refusals;
};

}  // namespace kestrel::lab
