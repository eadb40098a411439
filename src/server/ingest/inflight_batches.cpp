#include "server/ingest/inflight_batches.h"

#include <utility>

#include "base/record/assert.h"
#include "server/sequencer/timing.h"

namespace kestrel::ingest {
namespace {

using Status = resp::Receipt::Status;

constexpr const char* kNotHeard = "the batch was committed, but no monitor heard it on the air in time";

}  // namespace

void InflightBatches::submit(std::uint64_t stream, Batch batch, Done done, Instant now, Replies& replies) {
  const std::size_t weight = sequencer::weight_of(batch);
  if (size() >= kMostBatches || weight_ >= kMostWeight) {
    replies.emplace_back(std::move(done),
                         sequencer::refusal(Status::kTryAgain, "too many batches are waiting"));
    return;
  }
  weight_ += weight;
  sequencer::Submission submission{origin_, ++last_ticket_, stream, std::make_shared<Batch>(std::move(batch)),
                                   weight};
  open_.emplace_hint(open_.end(), last_ticket_, Open{std::move(submission), std::move(done), now});
}

std::optional<sequencer::ForwardRequest> InflightBatches::take_request(Instant now) {
  if (!last_entry_ || now - *last_entry_ > kTakeoverTimeout) return std::nullopt;
  sequencer::ForwardRequest request{.epoch = epoch_};
  std::size_t weight = 0;
  for (auto next = open_.upper_bound(offered_); next != open_.end() && weight < kRequestWeight; ++next) {
    request.submissions.push_back(next->second.submission);
    weight += next->second.submission.weight;
    offered_ = next->first;
  }
  if (request.submissions.empty()) return std::nullopt;
  return request;
}

bool InflightBatches::awaits(const sequencer::ForwardRequest& request) const {
  return request.epoch == epoch_ && last_entry_ && !open_.empty() &&
         open_.begin()->first <= request.submissions.back().ticket;
}

void InflightBatches::applied(const sequencer::Entry& entry, Instant now, Replies& replies) {
  if (entry.epoch > epoch_) {
    lineage_ = entry.lineage;
    epoch_ = entry.epoch;
    broadcaster_ = entry.broadcaster;
    offered_ = 0;
  }
  for (const sequencer::Outcome& outcome : entry.outcomes) {
    if (outcome.origin == origin_) settle(outcome, entry.commit.version, replies);
  }
  last_entry_ = now;
  if (!entry.successor.empty()) {
    last_entry_.reset();
    offered_ = 0;
  }
}

void InflightBatches::settle(const sequencer::Outcome& outcome, Version version, Replies& replies) {
  const auto open = open_.find(outcome.ticket);
  if (open == open_.end()) return;
  resp::Receipt receipt = sequencer::decode_receipt(outcome.receipt);
  if (receipt.status != Status::kAcknowledged) {
    replies.emplace_back(close(open), std::move(receipt));
    return;
  }
  const Instant accepted = open->second.accepted;
  unheard_.emplace_hint(unheard_.end(), version, Unheard{std::move(receipt), close(open), accepted});
}

void InflightBatches::heard(Lineage lineage, const sequencer::DeliveryWatermark& watermark,
                            Replies& replies) {
  if (lineage != lineage_) return;
  while (!unheard_.empty() && unheard_.begin()->first <= watermark.heard) {
    auto& [version, batch] = *unheard_.begin();
    // A repeat waits under its own version, but vouches for the one in its first receipt.
    const bool unaired = batch.receipt.version <= watermark.given_up && batch.receipt.version > reaired_;
    if (version <= watermark.given_up || unaired)
      batch.receipt = sequencer::refusal(Status::kUnknown, kNotHeard);
    replies.emplace_back(std::move(batch.done), std::move(batch.receipt));
    unheard_.erase(unheard_.begin());
  }
}

void InflightBatches::expire(Instant now, Replies& replies) {
  for (auto held = open_.upper_bound(offered_);
       held != open_.end() && now - held->second.accepted > sequencer::kHoldLimit;) {
    replies.emplace_back(close(held++), sequencer::refusal(Status::kTryAgain, "no server is broadcasting"));
  }
  while (!open_.empty() && now - open_.begin()->second.accepted > sequencer::kReceiptDeadline) {
    replies.emplace_back(close(open_.begin()),
                         sequencer::refusal(Status::kUnknown, "the log did not answer in time"));
  }
  std::erase_if(unheard_, [&](auto& at) {
    const bool late = now - at.second.accepted > sequencer::kReceiptDeadline;
    if (late) replies.emplace_back(at.second.done, sequencer::refusal(Status::kUnknown, kNotHeard));
    return late;
  });
}

void InflightBatches::abandon(const std::string& reason, Replies& replies) {
  for (auto& [version, batch] : unheard_) {
    replies.emplace_back(std::move(batch.done), sequencer::refusal(Status::kUnknown, reason));
  }
  unheard_.clear();
  while (!open_.empty()) {
    const Status status = open_.begin()->first <= offered_ ? Status::kUnknown : Status::kTryAgain;
    replies.emplace_back(close(open_.begin()), sequencer::refusal(status, reason));
  }
  last_entry_.reset();
  epoch_ = 0;
}

InflightBatches::Done InflightBatches::close(OpenBatches::iterator open) {
  Done done = std::move(open->second.done);
  weight_ -= open->second.submission.weight;
  open_.erase(open);
  KESTREL_ASSERT(open_.empty() == (weight_ == 0));
  return done;
}

}  // namespace kestrel::ingest
