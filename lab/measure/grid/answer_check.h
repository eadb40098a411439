// Holds every answer against the bench's model of the workload, which shares no code with the product.
#pragma once

#include <deque>

#include "lab/measure/grid/reading.h"

namespace kestrel::lab::grid {

struct Verdict {
  std::uint64_t answers_checked = 0;
  /// Answers with a wrong value, or from a version that was never made, and snapshots from two versions.
  std::uint64_t violations = 0;
};

class AnswerCheck {
 public:
  explicit AnswerCheck(const std::deque<recording::Portfolio>& portfolios) : portfolios_(portfolios) {}

  /// Both must last until run() has filled in the verdict.
  void add(const ReadRecord& read, Verdict& verdict);
  /// A version holds the updates that come before its time in `committed_at`.
  void run(const std::filesystem::path& workload, std::span<const Duration> committed_at);

 private:
  struct Claim {
    const recording::Answered* answer;
    std::uint32_t portfolio;
    Verdict* verdict;
  };

  const std::deque<recording::Portfolio>& portfolios_;
  std::vector<Claim> claims_;
};

}  // namespace kestrel::lab::grid
