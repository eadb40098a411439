// How long reads waited, and how old their answers were.
#pragma once

#include "lab/bench/check/terminal_promises.h"

namespace kestrel::lab::check {

inline constexpr Duration kTuningIn = std::chrono::seconds(60);

/// The name under which a read's wait is reported.
std::string kind_of(const recording::Ask& ask, const recording::Portfolio& portfolio, bool tuned_in,
                    bool repeat);

class WaitFigures {
 public:
  explicit WaitFigures(const Evidence& evidence) : evidence_(evidence) {}

  void add(const TerminalRecord& terminal);
  void describe(Result& result) const;

 private:
  void add_wait(const std::string& kind, recording::Time due, recording::Time answered);
  void add_age(const recording::Answered& answer);

  const Evidence& evidence_;
  std::map<std::string, Histogram> waits_;
  std::map<std::string, std::uint64_t> refusals_;
  Histogram ages_;
  std::uint64_t from_old_versions_ = 0;
  std::uint64_t interrupted_ = 0;
};

}  // namespace kestrel::lab::check
