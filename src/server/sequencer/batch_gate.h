// Checks, where a batch is ordered, what the server that took it could judge only by its own view.
#pragma once

#include "server/sequencer/entry.h"

namespace kestrel::sequencer {

class BatchGate {
 public:
  /// The refusal, if the batch may not be part of the next version.
  std::optional<resp::Receipt> check(Submission& submission);
};

}  // namespace kestrel::sequencer
