// How long reads waited, and how old their answers were.
#pragma once

#include "lab/bench/check/tail_figures.h"
#include "lab/bench/check/terminal_promises.h"
#include "lab/bench/check/waits.h"

namespace kestrel::lab::check {

class WaitFigures {
 public:
  explicit WaitFigures(const Evidence& evidence)
      : evidence_(evidence), by_group_(evidence.link.groups.size()) {}

  void add(const TerminalRecord& terminal);
  void describe(Result& result) const;

 private:
  void add_age(const recording::Answered& answer);
  void describe_groups(Result& result) const;

  const Evidence& evidence_;
  Waits waits_;
  TailFigures tails_;
  std::vector<Waits> by_group_;
  std::map<std::string, std::uint64_t> refusals_;
  Histogram warm_watches_;  ///< Repeats of a watch that had already been answered once.
  Histogram ages_;
  std::uint64_t from_old_versions_ = 0;
  std::uint64_t interrupted_ = 0;
};

}  // namespace kestrel::lab::check
