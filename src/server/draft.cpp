#include "server/draft.h"

#include <algorithm>

#include "codec/change_codec.h"

namespace kestrel::server {
namespace {

using Status = Receipt::Status;

std::size_t bytes_in(const Row& row) {
  std::size_t bytes = 0;
  for (const Value& value : row) {
    const auto* text = std::get_if<std::string>(&value);
    bytes += sizeof(std::int64_t) + (text == nullptr ? 0 : text->size());
  }
  return bytes;
}

}  // namespace

std::vector<Outcome> Draft::outcomes_at(Version version) && {
  std::vector<Outcome> outcomes;
  outcomes.reserve(decisions.size());
  for (Decision& decision : decisions) {
    if (decision.receipt.version == 0) decision.receipt.version = version;
    outcomes.push_back(
        {decision.origin, decision.ticket, std::move(decision.remember), encode_receipt(decision.receipt)});
  }
  return outcomes;
}

std::optional<RetryKey> retry_key_of(const Batch& batch) {
  if (!batch.sequence) return std::nullopt;
  return RetryKey{series_of(batch), batch.sequence->second};
}

std::optional<Receipt> answer_to_repeat(const RetryTable& retries, const RetryKey& key) {
  const std::optional<std::uint64_t> last = retries.last(key.series);
  if (!last || key.sequence > *last) return std::nullopt;
  if (const Bytes* first = retries.receipt(key)) return decode_receipt(*first);
  return refusal(Status::kRejected, "sequence " + std::to_string(key.sequence) +
                                        " is too old to repeat: the last one committed is " +
                                        std::to_string(*last));
}

void Drafter::add(const Submission& submission) {
  Decision decision{.origin = submission.origin, .ticket = submission.ticket};
  const std::optional<RetryKey> key = retry_key_of(*submission.batch);
  if (std::optional<Receipt> answer = key ? out_of_turn(*key) : std::nullopt) {
    decision.receipt = std::move(*answer);
  } else {
    decision.receipt = plan(*submission.batch);
    if (key && decision.receipt.status == Status::kAcknowledged) {
      sequenced_[key->series][key->sequence] = decisions_.size();
      decision.remember = key;
    }
  }
  for (const CommandResult& result : decision.receipt.results) bytes_read_ += bytes_in(result.row);
  decisions_.push_back(std::move(decision));
}

std::optional<Receipt> Drafter::out_of_turn(const RetryKey& key) const {
  if (std::optional<Receipt> first = answer_to_repeat(retries_, key)) return first;
  std::optional<std::uint64_t> last = retries_.last(key.series);
  if (const auto series = sequenced_.find(key.series); series != sequenced_.end()) {
    const auto repeated = series->second.find(key.sequence);
    if (repeated != series->second.end()) return decisions_[repeated->second].receipt;
    last = series->second.rbegin()->first;
  }
  if (last ? key.sequence == *last + 1 : key.sequence <= 1) return std::nullopt;
  const std::string expected = last ? std::to_string(*last + 1) : "0 or 1";
  return refusal(Status::kRejected, "sequence " + std::to_string(key.sequence) +
                                        " comes after a hole: the next one is " + expected);
}

Receipt Drafter::plan(const Batch& batch) {
  const auto reads = std::ranges::count(batch.commands, Command::Kind::kRead, &Command::kind);
  if (static_cast<std::size_t>(reads) > kMostReadsInBatch) {
    return refusal(Status::kRejected,
                   "a batch may read at most " + std::to_string(kMostReadsInBatch) + " records");
  }
  try {
    std::vector<CommandResult> results = planner_.add(batch);
    return {.status = Status::kAcknowledged, .position = position_++, .results = std::move(results)};
  } catch (const InputError& error) {
    return refusal(Status::kRejected, error.what());
  }
}

Draft Drafter::finish() && {
  const Plan planned = planner_.plan();
  return {encode_changes(store_.schema(), planned.changes, planned.previous), std::move(decisions_)};
}

}  // namespace kestrel::server
