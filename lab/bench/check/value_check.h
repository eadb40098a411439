// Replays the acknowledged batches, and compares every answer with the model at the answer's version.
#pragma once

#include "lab/bench/check/publishing_record.h"
#include "lab/bench/check/terminal_record.h"
#include "lab/workload/updates.h"

namespace kestrel::lab::check {

class ValueCheck {
 public:
  /// Takes the terminal's portfolios and answers.
  void add(TerminalRecord& terminal);

  /// Judges P2 for answers, and P1 for what the servers read back at the end.
  void run(const std::filesystem::path& workload, const workload::Updates& updates,
           const PublishingRecord& publishing, Findings& findings);
  void describe(Result& result) const;

 private:
  struct Claim {
    std::size_t terminal = 0;
    recording::Answered answer;
  };

  std::map<std::size_t, std::vector<PlannedPortfolio>> portfolios_;
  std::vector<Claim> claims_;
  std::uint64_t answers_checked_ = 0;
  std::uint64_t records_checked_ = 0;
  std::uint64_t valuations_checked_ = 0;
  std::uint64_t needlessly_partial_ = 0;
};

}  // namespace kestrel::lab::check
