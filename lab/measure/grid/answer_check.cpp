#include "lab/measure/grid/answer_check.h"

#include "lab/bench/check/replay.h"
#include "lab/bench/check/right_answer.h"

namespace kestrel::lab::grid {

void AnswerCheck::add(const ReadRecord& read, Verdict& verdict) {
  for (Version before = 0; const recording::Answered& answer : read.steps) {
    claims_.push_back({&answer, read.ask.portfolio, &verdict});
    verdict.violations += answer.step == recording::Step::kSecond && answer.version != before ? 1 : 0;
    before = answer.version;
  }
}

void AnswerCheck::run(const std::filesystem::path& workload, std::span<const Duration> committed_at) {
  check::Questions questions;
  std::vector<check::PlannedPortfolio> planned;
  for (const recording::Portfolio& portfolio : portfolios_)
    questions.add(planned.emplace_back(check::planned(portfolio)));
  const auto updates = workload::index_updates(workload);
  std::vector<check::Replay::Commit> commits;
  for (std::uint64_t version = 0; const workload::Updates::Line& line : updates->lines()) {
    while (version < committed_at.size() && line.at >= committed_at[version]) ++version;
    commits.push_back({commits.size(), version});
  }
  const workload::Layout layout(workload);
  check::Replay replay(workload, layout, *updates, std::move(commits), std::move(questions));
  std::ranges::sort(claims_, {}, [](const Claim& claim) { return claim.answer->version; });
  for (const auto& [answer, portfolio, verdict] : claims_) {
    const bool right =
        answer->version < committed_at.size() &&
        check::right_answer(replay.at(answer->version), planned[portfolio], answer->step).digest ==
            answer->digest;
    ++verdict->answers_checked;
    verdict->violations += right ? 0 : 1;
  }
}

}  // namespace kestrel::lab::grid
