// The answers to numbered batches that are sent again.
#pragma once

#include "server/sequencer/retry_table.h"

namespace kestrel::sequencer {

std::optional<RetryKey> retry_key_of(const Batch& batch);

/// The answer to a batch whose sequence has been committed already, if it has. It has the first batch's
/// results, but no more of them than this one has commands. One with other commands gets `conflict`.
std::optional<resp::Receipt> answer_to_repeat(const RetryTable& retries, const Batch& batch);
/// The same for a repeat of a batch in the version being planned.
resp::Receipt answer_to_repeat(const resp::Receipt& first, const Batch& batch);
/// For a batch whose number has committed with other commands.
resp::Receipt conflict();
/// For a number that has committed, in place of its first reply. `remark` says why that is not given.
resp::Receipt already_committed(const RetryTable& retries, const RetryKey& key, const std::string& remark);

/// Roughly what a receipt's rows add to an entry.
std::size_t bytes_read_by(const resp::Receipt& receipt);
/// Leaves rows only where the batch reads. No reply shows the others, and its origin has no memory for them.
void drop_unasked_rows(resp::Receipt& receipt, const Batch& batch);

}  // namespace kestrel::sequencer
