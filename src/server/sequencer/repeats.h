// The answers to numbered batches that are sent again.
#pragma once

#include "server/sequencer/retry_table.h"
#include "server/store/channel_stores.h"

namespace kestrel::sequencer {

std::optional<RetryKey> retry_key_of(const Batch& batch);

/// The answer to a batch whose number has been committed already, if it has. It has the first batch's
/// results, but no more of them than this one has commands. One with other commands gets `conflict`.
/// One that cannot be told from a new batch is called committed only if `store` has all its values.
std::optional<publishers::Receipt> answer_to_repeat(const RetryTable& retries, const Batch& batch,
                                                    const store::ChannelStores* store = nullptr);
/// The same for a repeat of a batch in the version being planned.
publishers::Receipt answer_to_repeat(const publishers::Receipt& first, const Batch& batch);
/// For a batch whose number has committed with other commands.
publishers::Receipt conflict();
/// For a batch that is refused now. If an earlier try of its number has committed, this takes the refusal's
/// place: a publisher gives a refused number to its next batch, and may send this one again under another.
std::optional<publishers::Receipt> answer_to_refused_repeat(const RetryTable& retries, const Batch& batch);
/// The refusal for a used number of a self-chosen name, if it may come from a publisher that has started
/// again. Nothing tells such a batch from a retry, so neither gets a receipt.
std::optional<publishers::Receipt> refuse_restart(const RetryTable& retries, const RetryKey& key,
                                                  const Batch& batch);
/// For a number that is neither used nor the next. `last` is its run's, if that is known.
publishers::Receipt out_of_turn(const RetryKey& key, std::optional<std::uint64_t> last);

/// Roughly what a receipt's rows add to an entry.
std::size_t bytes_read_by(const publishers::Receipt& receipt);
/// Leaves rows only where the batch reads. No reply shows the others, and its origin has no memory for them.
void drop_unasked_rows(publishers::Receipt& receipt, const Batch& batch);

}  // namespace kestrel::sequencer
