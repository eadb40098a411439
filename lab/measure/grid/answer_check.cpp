#include "lab/measure/grid/answer_check.h"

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
  std::set<std::size_t> followed;
  std::vector<check::PlannedPortfolio> planned;
  for (const recording::Portfolio& portfolio : portfolios_) {
    planned.push_back(check::planned(portfolio));
    if (portfolio.follows) followed.insert(portfolio.followed_field);
  }
  const workload::Layout layout(workload);
  check::Model model(workload, layout, followed);
  workload::UpdateStream updates(workload);
  const workload::UpdateBatch* batch = updates.next();
  std::ranges::sort(claims_, {}, [](const Claim& claim) { return claim.answer->version; });
  for (const auto& [answer, portfolio, verdict] : claims_) {
    const bool made = answer->version < committed_at.size();
    for (; made && batch != nullptr && batch->at < committed_at[answer->version]; batch = updates.next())
      model.apply(*batch);
    const bool right =
        made && check::right_answer(model, planned[portfolio], answer->step).digest == answer->digest;
    ++verdict->answers_checked;
    verdict->violations += right ? 0 : 1;
  }
}

}  // namespace kestrel::lab::grid
