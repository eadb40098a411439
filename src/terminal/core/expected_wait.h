// Tells a caller what a read is waiting for, and about how long that will take.
#pragma once

#include "terminal/core/read.h"

namespace kestrel::core {

/// `page_loss` is the share of the pages on air that this terminal has lately failed to receive.
Pending describe_wait(const Read& read, const wire::BeaconFrame& beacon, double page_loss);

}  // namespace kestrel::core
