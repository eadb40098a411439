// The waits of reads by kind, each also as a listening wait. The bench and the grid report them alike.
#pragma once

#include <map>
#include <span>

#include "lab/bench/check/deafness.h"
#include "lab/bench/check/histogram.h"
#include "lab/bench/recording/events.h"

namespace kestrel::lab::check {

inline constexpr Duration kTuningIn = std::chrono::seconds(60);

/// The name under which a read's wait is reported.
std::string kind_of(const recording::Ask& ask, const recording::Portfolio& portfolio, bool tuned_in,
                    bool repeat);

struct Wait {
  Duration whole{};
  Duration listening{};  ///< Without the time in which the terminal was deaf.
};

/// `steps` are all of one read's answers in order, through every try. The caller's own pauses do not count.
Wait wait_of(std::span<const recording::Answered* const> steps, recording::Time due,
             const Deafness& deafness);

class Waits {
 public:
  /// A read that never ended has no `wait`.
  void add(const recording::Ask& ask, const recording::Portfolio& portfolio, bool tuned_in, bool repeat,
           std::optional<Wait> wait);
  void describe(Result& result) const;

 private:
  std::map<std::string, Histogram> whole_;
  std::map<std::string, Histogram> listening_;
};

}  // namespace kestrel::lab::check
