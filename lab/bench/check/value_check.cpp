#include "lab/bench/check/value_check.h"

#include <numeric>

#include "lab/bench/check/replay.h"
#include "lab/bench/check/right_answer.h"
#include "lab/bench/check/right_valuation.h"

namespace kestrel::lab::check {
namespace {

std::string describe_difference(std::size_t terminal, const recording::Answered& given,
                                const recording::Answered& right) {
  std::vector<std::size_t> wrong;
  for (std::size_t index = 0; index < std::min(given.hints.size(), right.hints.size()); ++index) {
    if (given.hints[index] != right.hints[index]) wrong.push_back(index);
  }
  return fmt::format(
      "terminal {} answered {}portfolio {} from version {} with {} records of {}, and at least {} are wrong "
      "(at positions {})",
      terminal, given.step == recording::Step::kWhole ? "" : "a step of pinned ", given.ask.portfolio,
      given.version, given.hints.size(), right.hints.size(), std::max<std::size_t>(wrong.size(), 1),
      fmt::join(std::span(wrong).first(std::min<std::size_t>(wrong.size(), 5)), ", "));
}

void check_read_backs(const Model& model, const workload::Layout& layout, const PublishingRecord& publishing,
                      Findings& findings) {
  std::vector<std::uint32_t> fields(layout.field_count());
  std::iota(fields.begin(), fields.end(), 0);
  const recording::Time end =
      publishing.receipts().empty() ? recording::Time() : publishing.receipts().back().acknowledged;
  for (const recording::ReadBack& read : publishing.read_backs()) {
    if (model.record(workload::digest_text(read.key), fields) == read.record) continue;
    findings.broke(
        Promise::kSavedAndAired, end,
        fmt::format("server {} does not hold '{}' as it was acknowledged", read.server + 1, read.key));
  }
}

}  // namespace

void ValueCheck::add(TerminalRecord& terminal) {
  portfolios_[terminal.number] = std::move(terminal.portfolios);
  for (Life& life : terminal.lives) {
    for (recording::Answered& answer : life.answers) claims_.push_back({terminal.number, std::move(answer)});
  }
}

void ValueCheck::run(const std::filesystem::path& workload, const workload::Updates& updates,
                     const PublishingRecord& publishing, Findings& findings) {
  Questions questions;
  for (const auto& [terminal, portfolios] : portfolios_) {
    for (const PlannedPortfolio& portfolio : portfolios) questions.add(portfolio);
  }
  for (const recording::ReadBack& read : publishing.read_backs())
    questions.keys.push_back(workload::digest_text(read.key));
  std::vector<Replay::Commit> commits;
  for (const PublishingRecord::Receipt& receipt : publishing.receipts())
    commits.push_back({receipt.line, receipt.version});
  const workload::Layout layout(workload);
  const std::optional<workload::ValuationRules> rules = workload::read_valuation_rules(workload, layout);
  if (rules) questions.numbers = rules->numbers();
  Replay replay(workload, layout, updates, std::move(commits), std::move(questions));
  std::ranges::sort(claims_, {}, [](const Claim& claim) { return claim.answer.version; });
  for (const auto& [terminal, answer] : claims_) {
    if (!publishing.accounts_for(answer.version)) break;
    const PlannedPortfolio& portfolio = portfolios_[terminal].at(answer.ask.portfolio);
    const Model& model = replay.at(answer.version);
    const bool is_valuation = portfolio.shape.valued && answer.step == recording::Step::kWhole;
    const recording::Answered right =
        is_valuation ? right_valuation(model, rules.value(), portfolio.keys, answer.unvalued)
                     : right_answer(model, portfolio, answer.step);
    valuations_checked_ += is_valuation ? 1 : 0;
    needlessly_partial_ += answer.partial && !right.partial ? 1 : 0;
    if (!answer.partial && (right.partial || !answer.unvalued.empty())) {
      findings.broke(
          Promise::kOneVersion, answer.at,
          fmt::format("terminal {} called portfolio {} complete at version {}, where a line has no value",
                      terminal, answer.ask.portfolio, answer.version));
    }
    ++answers_checked_;
    records_checked_ += right.hints.size();
    if (right.digest == answer.digest) continue;
    findings.broke(Promise::kOneVersion, answer.at, describe_difference(terminal, answer, right));
  }
  if (publishing.all_known()) check_read_backs(replay.at(UINT64_MAX), layout, publishing, findings);
}

void ValueCheck::describe(Result& result) const {
  result["answers_checked"] = answers_checked_;
  result["records_checked"] = records_checked_;
  if (valuations_checked_ > 0)
    result["valuations"] = {{"checked", valuations_checked_}, {"needlessly_partial", needlessly_partial_}};
  result["answers_unchecked"] = claims_.size() - answers_checked_;
}

}  // namespace kestrel::lab::check
