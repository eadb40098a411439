// Which batches show that a publisher is at work.
#pragma once

#include "base/record/batch.h"

namespace kestrel::resp {

/// Its publisher's name. That is left out if it only reads, or if a loader only spends a number with it, as
/// one does before it knows whether its file will do.
std::string writer_of(const Batch& batch);

}  // namespace kestrel::resp
