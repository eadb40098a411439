#include "server/sequencer/repeats.h"

namespace kestrel::sequencer {

std::optional<RetryKey> retry_key_of(const Batch& batch) {
  if (!batch.sequence) return std::nullopt;
  return RetryKey{series_of(batch), batch.sequence->second, batch.digest};
}

std::optional<resp::Receipt> answer_to_repeat(const RetryTable& retries, const Batch& batch) {
  const std::optional<RetryKey> key = retry_key_of(batch);
  if (!key || !retries.committed(*key)) return std::nullopt;
  if (retries.conflicts(*key)) return conflict();
  if (const Bytes* first = retries.receipt(*key)) return decode_receipt(*first, batch.commands.size());
  return already_committed(retries, *key, "is too old to repeat");
}

resp::Receipt conflict() {
  // It names no later number, which a publisher might take to mean that its own earlier ones are saved.
  return refusal(resp::Receipt::Status::kRejected,
                 "this batch was not applied, as its name and number were used for other commands",
                 std::string(resp::kConflictCode));
}

resp::Receipt already_committed(const RetryTable& retries, const RetryKey& key, const std::string& remark) {
  return refusal(resp::Receipt::Status::kRejected,
                 "sequence " + std::to_string(key.sequence) + " " + remark + ": the last one committed is " +
                     std::to_string(retries.last(key.series).value()),
                 std::string(resp::kCommittedCode));
}

resp::Receipt answer_to_repeat(const resp::Receipt& first, const Batch& batch) {
  const auto results = std::span(first.results).first(std::min(first.results.size(), batch.commands.size()));
  return {.status = first.status,
          .version = first.version,
          .position = first.position,
          .results = {results.begin(), results.end()}};
}

std::size_t bytes_read_by(const resp::Receipt& receipt) {
  std::size_t bytes = 0;
  for (const CommandResult& result : receipt.results) {
    for (const Value& value : result.row) {
      const auto* text = std::get_if<std::string>(&value);
      bytes += sizeof(std::int64_t) + (text == nullptr ? 0 : text->size());
    }
  }
  return bytes;
}

void drop_unasked_rows(resp::Receipt& receipt, const Batch& batch) {
  for (std::size_t index = 0; index < receipt.results.size(); ++index) {
    if (batch.commands.at(index).kind != Command::Kind::kRead) receipt.results[index].row = Row();
  }
}

}  // namespace kestrel::sequencer
