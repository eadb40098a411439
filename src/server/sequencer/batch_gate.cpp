#include "server/sequencer/batch_gate.h"

namespace kestrel::sequencer {
namespace {

using Status = resp::Receipt::Status;

}  // namespace

std::optional<resp::Receipt> BatchGate::check(Submission& submission) {
  if (submission.late) return refusal(Status::kTryAgain, std::string(resp::kOutOfTouch));
  return std::nullopt;
}

}  // namespace kestrel::sequencer
