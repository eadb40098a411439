// How the pinned snapshots ended.
#pragma once

#include "lab/bench/check/terminal_promises.h"

namespace kestrel::lab::check {

class PinFigures {
 public:
  explicit PinFigures(const Evidence& evidence) : evidence_(evidence) {}

  void add(const TerminalRecord& terminal);
  void describe(Result& result) const;

 private:
  void add_finished(const recording::Answered& answer, recording::Time began);

  const Evidence& evidence_;
  std::array<std::uint64_t, 3> by_route_{};
  std::uint64_t in_a_later_cycle_ = 0;
  std::uint64_t after_a_whole_cycle_ = 0;
  std::map<std::string, std::uint64_t> aborts_{{"too_old", 0}, {"no_old_versions", 0}};
  std::uint64_t asked_ = 0;
  std::uint64_t ever_aborted_ = 0;
};

}  // namespace kestrel::lab::check
