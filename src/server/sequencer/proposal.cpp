#include "server/sequencer/proposal.h"

#include <algorithm>

#include "base/record/assert.h"
#include "format/report_codec/section_codec.h"

namespace kestrel::sequencer {
namespace {

using Status = resp::Receipt::Status;

std::size_t reads_in(const Batch& batch) {
  return std::ranges::count(batch.commands, Command::Kind::kRead, &Command::kind);
}

bool follows(std::uint64_t sequence, std::optional<std::uint64_t> last, bool follows_zero) {
  if (last) return sequence > *last && sequence - *last == 1;
  return sequence == 0 || (sequence == 1 && !follows_zero);
}

}  // namespace

std::vector<Outcome> Proposal::outcomes_at(Version version) && {
  std::vector<Outcome> outcomes;
  outcomes.reserve(decisions.size());
  for (Decision& decision : decisions) {
    KESTREL_ASSERT(decision.receipt.version < version);
    if (decision.receipt.version == 0) decision.receipt.version = version;
    outcomes.push_back(
        {decision.origin, decision.ticket, std::move(decision.remember), encode_receipt(decision.receipt)});
  }
  return outcomes;
}

std::vector<const Batch*> ProposalBuilder::plain_writes(std::span<const Waiting> batches) const {
  std::vector<const Batch*> writes;
  std::map<std::string, std::uint64_t> latest;
  for (const Waiting& waiting : batches) {
    const Batch& batch = *waiting.submission.batch;
    if (reads_in(batch) > 0 || !batch.load_steps.empty() || !batch.claims.empty()) break;
    if (const std::optional<RetryKey> key = retry_key_of(batch)) {
      const auto [series, first] = latest.try_emplace(key->series);
      if (!follows(key->sequence, first ? last_in(key->series) : series->second, batch.follows_zero)) break;
      series->second = key->sequence;
    }
    writes.push_back(&batch);
  }
  return writes;
}

std::size_t ProposalBuilder::add(std::span<const Waiting> batches) {
  KESTREL_ASSERT(!batches.empty());
  const std::vector<const Batch*> writes = plain_writes(batches);
  std::vector<std::vector<CommandResult>> planned;
  try {
    if (writes.size() > 1) planned = planner_.add_together(writes);
  } catch (const InputError&) {
    // None has had any effect. Planning them one by one finds the bad ones.
    planned.clear();
  }
  KESTREL_ASSERT(planned.empty() || planned.size() == writes.size());
  const std::size_t count = std::max<std::size_t>(writes.size(), 1);
  for (std::size_t at = 0; at < count; ++at)
    decide(batches[at].submission, planned.empty() ? nullptr : &planned[at]);
  return count;
}

void ProposalBuilder::decide(const Submission& submission, std::vector<CommandResult>* planned) {
  Decision decision{.origin = submission.origin, .ticket = submission.ticket};
  const std::optional<RetryKey> key = retry_key_of(*submission.batch);
  if (std::optional<resp::Receipt> answer = key ? out_of_turn(*key, *submission.batch) : std::nullopt) {
    decision.receipt = std::move(*answer);
  } else {
    if (planned != nullptr) ledger_.take(*submission.batch, *planned);
    decision.receipt = planned != nullptr ? acknowledge(std::move(*planned)) : plan(*submission.batch);
    if (key && decision.receipt.status == Status::kAcknowledged) {
      sequenced_[key->series][key->sequence] = decisions_.size();
      decision.remember = key;
    }
  }
  bytes_read_ += bytes_read_by(decision.receipt);
  if (key && !decision.remember) drop_unasked_rows(decision.receipt, *submission.batch);
  decisions_.push_back(std::move(decision));
}

std::optional<std::uint64_t> ProposalBuilder::last_in(const std::string& series) const {
  const auto decided = sequenced_.find(series);
  return decided != sequenced_.end() ? decided->second.rbegin()->first : retries_.last(series);
}

std::optional<resp::Receipt> ProposalBuilder::out_of_turn(const RetryKey& key, const Batch& batch) const {
  if (std::optional<resp::Receipt> first = answer_to_repeat(retries_, batch)) return first;
  if (const auto series = sequenced_.find(key.series); series != sequenced_.end()) {
    const auto repeated = series->second.find(key.sequence);
    if (repeated != series->second.end())
      return answer_to_repeat(decisions_[repeated->second].receipt, batch);
  }
  const std::optional<std::uint64_t> last = last_in(key.series);
  if (follows(key.sequence, last, batch.follows_zero)) return std::nullopt;
  // These leave out the batch's own number, so that a run of them is one receipt in the log.
  if (last && key.sequence <= *last) {
    return refusal(Status::kRejected,
                   "the sequence was not applied, as this name began after it, or is too old "
                   "for an upgraded feed to tell: the next one is " +
                       std::to_string(*last + 1));
  }
  const std::string expected = last ? std::to_string(*last + 1) : batch.follows_zero ? "0" : "0 or 1";
  return refusal(Status::kRejected, "the sequence comes after a hole: the next one is " + expected);
}

resp::Receipt ProposalBuilder::plan(const Batch& batch) {
  if (reads_in(batch) > kMostReadsInBatch) {
    return refusal(Status::kRejected,
                   "a batch may read at most " + std::to_string(kMostReadsInBatch) + " records");
  }
  try {
    return acknowledge(take(batch));
  } catch (const InputError& error) {
    return refusal(Status::kRejected, error.what());
  }
}

std::vector<CommandResult> ProposalBuilder::take(const Batch& batch) {
  std::optional<loads::UnfinishedLoads> after;
  if (!batch.load_steps.empty()) after = loads::after_batch(unfinished_, batch);
  const Turns taken = loads::turns_taken(turns_, batch);
  const std::optional<Batch> narrowed = ledger_.without_foreign_deletes(batch);
  std::vector<CommandResult> results = planner_.add(narrowed ? *narrowed : batch);
  loads::update(turns_, taken);
  loads::update(load_changes_.turns, taken);
  if (after) load_changes_.unfinished = unfinished_ = std::move(*after);
  ledger_.take(batch, results);
  return results;
}

resp::Receipt ProposalBuilder::acknowledge(std::vector<CommandResult> results) {
  return {.status = Status::kAcknowledged, .position = position_++, .results = std::move(results)};
}

Bytes ProposalBuilder::coded(const store::Plan& plan) const {
  return report_codec::encode_report(store_.schema(), plan.changes, plan.previous, for_each_);
}

Bytes ProposalBuilder::coded_changes(std::size_t largest_report, bool alone) {
  try {
    const store::Plan planned = planner_.plan(largest_report);
    Bytes changes = coded(planned);
    // Records that move are among the removals.
    if (changes.size() <= largest_report || planned.changes.removals.empty()) return changes;
  } catch (const store::TooMuchEffort&) {
    if (!alone) throw;
  }
  // A batch must not be refused for moves that could wait.
  return coded(planner_.plan(0));
}

Proposal ProposalBuilder::finish(std::size_t largest_report, bool alone) && {
  load_changes_.ledger = ledger_.changes();
  return {.changes = coded_changes(largest_report, alone),
          .decisions = std::move(decisions_),
          .loads = std::move(load_changes_)};
}

}  // namespace kestrel::sequencer
