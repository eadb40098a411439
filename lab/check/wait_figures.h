// How long reads waited, and how old their answers were.
#pragma once

#include "lab/check/terminal_promises.h"

namespace kestrel::lab {

inline constexpr Duration kTuningIn = std::chrono::seconds(60);

/// The name under which a read's wait is reported.
std::string kind_of(const Ask& ask, const Portfolio& portfolio, bool tuned_in, bool repeat);

class WaitFigures {
 public:
  explicit WaitFigures(const Evidence& evidence) : evidence_(evidence) {}

  void add(const TerminalRecord& terminal);
  void describe(Result& result) const;

 private:
  void add_wait(const std::string& kind, Time due, Time answered);
  void add_age(const Answered& answer);

  const Evidence& evidence_;
  std::map<std::string, Histogram> waits_;
  std::map<std::string, std::uint64_t> refusals_;
  Histogram ages_;
  std::uint64_t pins_aborted_ = 0;
  std::uint64_t pins_finished_ = 0;
  std::uint64_t interrupted_ = 0;
};

}  // namespace kestrel::lab
