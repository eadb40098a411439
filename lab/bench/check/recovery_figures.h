// How soon reads were answered again after gaps, and for how much of the time a watch was live.
#pragma once

#include "lab/bench/check/terminal_promises.h"

namespace kestrel::lab::check {

class RecoveryFigures {
 public:
  explicit RecoveryFigures(const Evidence& evidence) : evidence_(evidence) {}

  void add(const TerminalRecord& terminal);
  void describe(Result& result) const;

 private:
  void add_recoveries(const Life& life, recording::ProbeKind kind);
  void add_availability(const TerminalRecord& terminal, const Life& life);

  const Evidence& evidence_;
  std::map<std::string, Histogram> short_and_long_;
  std::map<std::pair<recording::ProbeKind, Duration>, Histogram> by_length_;
  std::uint64_t moments_ = 0;
  std::uint64_t fresh_moments_ = 0;
};

}  // namespace kestrel::lab::check
