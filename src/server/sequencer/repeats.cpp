#include "server/sequencer/repeats.h"

#include <algorithm>

namespace kestrel::sequencer {
namespace {

publishers::Receipt rejection(std::string reason, std::string_view code = {}) {
  return refusal(publishers::Receipt::Status::kRejected, std::move(reason), std::string(code));
}

/// In place of a number's first reply. `remark` says why that is not given.
publishers::Receipt already_committed(const RetryTable& retries, const RetryKey& key,
                                      const std::string& remark) {
  return rejection("sequence " + std::to_string(key.sequence) + " " + remark +
                       ": the last one committed is " + std::to_string(retries.last(key.run).value()),
                   publishers::kCommittedCode);
}

/// What it does depends on what it finds, so it has a result of its own, and no record shows that it has run.
bool is_relative(Command::Kind kind) { return kind == Command::Kind::kAdd || kind == Command::Kind::kAppend; }

bool is_in_effect(const Command& command, const store::ChannelStores& store) {
  if (command.kind == Command::Kind::kRead) return true;
  if (is_relative(command.kind)) return false;
  const Row row = store.row_of(command.key);
  if (row.empty()) return command.kind != Command::Kind::kSet;
  return command.kind != Command::Kind::kDelete &&
         std::ranges::all_of(command.fields, [&](const auto& field) {
           return field.first < row.size() && row[field.first] == field.second;
         });
}

bool is_in_effect(const Batch& batch, const store::ChannelStores& store) {
  // Nothing has admitted this work.
  constexpr std::size_t kMostCompared = 4096;
  if (batch.commands.size() > kMostCompared || batch.reopens || !batch.load_steps.empty() ||
      !batch.claims.empty())
    return false;
  for (const Command command : batch.commands) {  // NOLINT(readability-use-anyofallof): it is no range
    if (!is_in_effect(command, store)) return false;
  }
  return true;
}

}  // namespace

std::optional<RetryKey> retry_key_of(const Batch& batch) {
  if (!batch.sequence) return std::nullopt;
  return RetryKey{{batch.publisher_id, batch.sequence->first}, batch.sequence->second, batch.digest};
}

std::optional<publishers::Receipt> answer_to_repeat(const RetryTable& retries, const Batch& batch,
                                                    const store::ChannelStores* store) {
  const std::optional<RetryKey> key = retry_key_of(batch);
  if (!key || !retries.committed(*key)) return std::nullopt;
  if (std::optional<publishers::Receipt> refused = refuse_restart(retries, *key, batch)) return refused;
  if (retries.conflicts(*key)) return conflict();
  const bool is_known = retries.digest(*key) && !retries.is_self_chosen(key->run);
  if (!is_known && (store == nullptr || !is_in_effect(batch, *store))) {
    return rejection(
        "this number is used, and the feed cannot tell whether by this batch: send KESTREL.OPEN, and number "
        "batches from 1 under the id that it gives. This try changed nothing, but an earlier one may have "
        "committed",
        publishers::kNoRunCode);
  }
  if (const Bytes* first = retries.receipt(*key)) return decode_receipt(*first, batch.commands.size());
  return already_committed(retries, *key, "is too old to repeat");
}

std::optional<publishers::Receipt> answer_to_refused_repeat(const RetryTable& retries, const Batch& batch) {
  std::optional<publishers::Receipt> first = answer_to_repeat(retries, batch);
  if (!first || first->status != publishers::Receipt::Status::kAcknowledged) return first;
  // Rows are not given again, since they would take room in the log that nothing has admitted.
  if (batch.commands.empty() || batch.commands.reads() > 0) {
    return already_committed(retries, retry_key_of(batch).value(),
                             "committed on an earlier try, though this one is refused");
  }
  drop_unasked_rows(*first, batch);
  return first;
}

std::optional<publishers::Receipt> refuse_restart(const RetryTable& retries, const RetryKey& key,
                                                  const Batch& batch) {
  const bool from_start = key.sequence <= 1 || batch.counts_from_start;
  if (!from_start || !retries.is_self_chosen(key.run)) return std::nullopt;
  return rejection(
      "a self-chosen name cannot start again: send KESTREL.OPEN, and number batches from 1 under the id "
      "that it gives. This try changed nothing, but an earlier one may have committed",
      publishers::kNoRunCode);
}

publishers::Receipt conflict() {
  // It names no later number, which a publisher might take to mean that its own earlier ones are saved.
  return rejection("this batch was not applied, as its run and number were used for other commands",
                   publishers::kConflictCode);
}

publishers::Receipt out_of_turn(const RetryKey& key, std::optional<std::uint64_t> last) {
  // These leave out the batch's own run and number, so that many of them are one receipt in the log.
  if (!last) {
    return rejection(
        "the feed never opened this run for you, or has forgotten it: send KESTREL.OPEN, and number "
        "batches from 1 under the id that it gives. This try changed nothing, but an earlier one may have "
        "committed",
        publishers::kNoRunCode);
  }
  if (key.sequence == 0) return rejection("batches are numbered from 1, under an id from KESTREL.OPEN");
  return rejection("the sequence comes after a hole: the next one is " + std::to_string(*last + 1));
}

publishers::Receipt answer_to_repeat(const publishers::Receipt& first, const Batch& batch) {
  const auto results = std::span(first.results).first(std::min(first.results.size(), batch.commands.size()));
  return {.status = first.status,
          .version = first.version,
          .position = first.position,
          .results = {results.begin(), results.end()}};
}

std::size_t bytes_read_by(const publishers::Receipt& receipt) {
  std::size_t bytes = 0;
  for (const CommandResult& result : receipt.results) {
    for (const Value& value : result.row) {
      const auto* text = std::get_if<std::string>(&value);
      bytes += sizeof(std::int64_t) + (text == nullptr ? 0 : text->size());
    }
  }
  return bytes;
}

void drop_unasked_rows(publishers::Receipt& receipt, const Batch& batch) {
  for (std::size_t index = 0; index < receipt.results.size(); ++index) {
    const Command::Kind kind =
        index < batch.commands.size() ? batch.commands[index].kind : Command::Kind::kSet;
    if (kind != Command::Kind::kRead && !is_relative(kind)) receipt.results[index].row = Row();
  }
}

}  // namespace kestrel::sequencer
