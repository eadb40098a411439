#include "server/outbox.h"

#include <utility>

#include "server/timing.h"

namespace kestrel::server {
namespace {

using Status = Receipt::Status;

constexpr const char* kNotHeard = "the batch was committed, but no monitor heard it on the air in time";

}  // namespace

void Outbox::submit(std::uint64_t stream, Batch batch, Done done, Instant now, Replies& replies) {
  const std::size_t weight = weight_of(batch);
  if (size() >= kMostBatches || (weight_ > 0 && weight_ + weight > kMostWeight)) {
    replies.emplace_back(std::move(done), refusal(Status::kTryAgain, "too many batches are waiting"));
    return;
  }
  weight_ += weight;
  Submission submission{origin_, ++last_ticket_, stream, std::make_shared<Batch>(std::move(batch)), weight};
  open_.emplace_hint(open_.end(), last_ticket_, Open{std::move(submission), std::move(done), now});
}

std::optional<Parcel> Outbox::take_parcel(Instant now) {
  if (!last_entry_ || now - *last_entry_ > kTakeoverTimeout) return std::nullopt;
  Parcel parcel{.epoch = epoch_};
  std::size_t weight = 0;
  for (auto next = open_.upper_bound(offered_); next != open_.end() && weight < kParcelWeight; ++next) {
    parcel.submissions.push_back(next->second.submission);
    weight += next->second.submission.weight;
    offered_ = next->first;
  }
  if (parcel.submissions.empty()) return std::nullopt;
  return parcel;
}

bool Outbox::awaits(const Parcel& parcel) const {
  return parcel.epoch == epoch_ && last_entry_ && !open_.empty() &&
         open_.begin()->first <= parcel.submissions.back().ticket;
}

void Outbox::applied(const Entry& entry, Instant now, Replies& replies) {
  if (entry.epoch > epoch_) {
    lineage_ = entry.lineage;
    epoch_ = entry.epoch;
    broadcaster_ = entry.broadcaster;
    offered_ = 0;
  }
  for (const Outcome& outcome : entry.outcomes) {
    if (outcome.origin == origin_) settle(outcome, entry.commit.version, replies);
  }
  last_entry_ = now;
  if (!entry.successor.empty()) {
    last_entry_.reset();
    offered_ = 0;
  }
}

void Outbox::settle(const Outcome& outcome, Version version, Replies& replies) {
  const auto open = open_.find(outcome.ticket);
  if (open == open_.end()) return;
  Receipt receipt = decode_receipt(outcome.receipt);
  if (receipt.status != Status::kAcknowledged) {
    replies.emplace_back(close(open), std::move(receipt));
    return;
  }
  const Instant accepted = open->second.accepted;
  unheard_.emplace_hint(unheard_.end(), version, Unheard{std::move(receipt), close(open), accepted});
}

void Outbox::heard(Lineage lineage, const Hearing& hearing, Instant now, Replies& replies) {
  if (lineage != lineage_) return;
  if (std::exchange(given_up_, hearing.given_up) != hearing.given_up) given_up_at_ = now;
  while (!unheard_.empty() && unheard_.begin()->first <= hearing.heard) {
    auto& [version, batch] = *unheard_.begin();
    // A repeat waits under its own version, but vouches for the one in its first receipt.
    const bool unaired = batch.receipt.version <= given_up_ && now - given_up_at_ < kGivenUpQuarantine;
    if (version <= given_up_ || unaired) batch.receipt = refusal(Status::kUnknown, kNotHeard);
    replies.emplace_back(std::move(batch.done), std::move(batch.receipt));
    unheard_.erase(unheard_.begin());
  }
}

void Outbox::expire(Instant now, Replies& replies) {
  for (auto held = open_.upper_bound(offered_);
       held != open_.end() && now - held->second.accepted > kHoldLimit;) {
    replies.emplace_back(close(held++), refusal(Status::kTryAgain, "no server is broadcasting"));
  }
  while (!open_.empty() && now - open_.begin()->second.accepted > kReceiptDeadline) {
    replies.emplace_back(close(open_.begin()), refusal(Status::kUnknown, "the log did not answer in time"));
  }
  std::erase_if(unheard_, [&](auto& at) {
    const bool late = now - at.second.accepted > kReceiptDeadline;
    if (late) replies.emplace_back(at.second.done, refusal(Status::kUnknown, kNotHeard));
    return late;
  });
}

void Outbox::abandon(const std::string& reason, Replies& replies) {
  for (auto& [version, batch] : unheard_) {
    replies.emplace_back(std::move(batch.done), refusal(Status::kUnknown, reason));
  }
  unheard_.clear();
  while (!open_.empty()) {
    const Status status = open_.begin()->first <= offered_ ? Status::kUnknown : Status::kTryAgain;
    replies.emplace_back(close(open_.begin()), refusal(status, reason));
  }
  last_entry_.reset();
  epoch_ = 0;
}

Outbox::Done Outbox::close(OpenBatches::iterator open) {
  Done done = std::move(open->second.done);
  weight_ -= open->second.submission.weight;
  open_.erase(open);
  return done;
}

}  // namespace kestrel::server
