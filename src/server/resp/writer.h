// Which batches show that a publisher is at work.
#pragma once

#include "base/record/batch.h"
#include "server/resp/feed_service.h"

namespace kestrel::resp {

/// Its publisher's name. That is left out if it only reads or spends a number, as a loader does before it
/// knows whether its file will do, and a publisher to drop a batch.
std::string writer_of(const Batch& batch);
/// Whether the receipt is that of an earlier try, so that a batch which came after `before` applied nothing.
bool is_repeat(const Receipt& receipt, Version before);

}  // namespace kestrel::resp
