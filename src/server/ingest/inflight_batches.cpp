#include "server/ingest/inflight_batches.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/record/assert.h"
#include "server/sequencer/timing.h"

namespace kestrel::ingest {
namespace {

using Status = publishers::Receipt::Status;

constexpr unsigned kMostBroadcastersLost = 2;
constexpr const char* kNotHeard = "the batch was committed, but no monitor heard it on the air in time";
constexpr const char* kBroken = "the outcome of an earlier write on this connection is unknown";

bool claims_commit(const publishers::Receipt& receipt) {
  return receipt.status == Status::kAcknowledged || receipt.code == publishers::kCommittedCode;
}

/// What holds of all those channels, or of the one that has been heard furthest if there are none.
sequencer::DeliveryWatermark joint_watermark(const sequencer::Watermarks& watermarks, ChannelSet channels) {
  using sequencer::DeliveryWatermark;
  if (channels.empty()) return std::ranges::max(watermarks, {}, &DeliveryWatermark::heard);
  DeliveryWatermark joint{.heard = UINT64_MAX};
  bool awaits_pages = false;
  for (const ChannelIndex channel : channels) {
    joint.heard = std::min(joint.heard, watermarks[channel].heard);
    joint.given_up = std::max(joint.given_up, watermarks[channel].given_up);
    awaits_pages = awaits_pages || watermarks[channel].awaits_pages();
  }
  joint.reaired = awaits_pages ? 0 : joint.given_up;
  return joint;
}

/// Gives a train its one receipt, once each of its writes has had its own from any thread.
class GatheredReceipts {
 public:
  GatheredReceipts(std::size_t count, InflightBatches::Done done)
      : receipts_(count), missing_(count), done_(std::move(done)) {}

  void take(std::size_t at, publishers::Receipt receipt) {
    receipts_[at] = std::move(receipt);
    if (--missing_ > 0) return;
    done_({.status = std::ranges::max_element(receipts_, {}, &publishers::Receipt::status)->status,
           .apart = std::move(receipts_)});
  }

 private:
  std::vector<publishers::Receipt> receipts_;
  std::atomic<std::size_t> missing_;
  InflightBatches::Done done_;
};

}  // namespace

void InflightBatches::submit(std::uint64_t stream, Batch batch, Done done, Instant now, Replies& replies,
                             const publishers::ClosedTest& closed) {
  const std::size_t weight = sequencer::weight_of(batch);
  if (size() >= sequencer::kMostUnansweredBatches || weight_ >= sequencer::kMostUncommittedWeight) {
    replies.emplace_back(std::move(done),
                         sequencer::refusal(Status::kTryAgain, "too many batches are waiting"));
    return;
  }
  weight_ += weight;
  if (streams_[stream].open++ == 0) streams_[stream].closed = closed;
  if (batch.is_train) last_ticket_ += batch.commands.size();
  streams_[stream].last = last_ticket_ + 1;
  sequencer::Submission submission{origin_, ++last_ticket_, stream, std::make_shared<Batch>(std::move(batch)),
                                   weight};
  open_.emplace_hint(open_.end(), last_ticket_, Open{std::move(submission), std::move(done), now});
}

void InflightBatches::hurry(std::uint64_t stream) {
  const auto found = streams_.find(stream);
  if (found == streams_.end() || found->second.hold_limit == sequencer::kEndedHoldLimit) return;
  found->second.hold_limit = sequencer::kEndedHoldLimit;
  newly_ended_.insert(stream);
}

std::optional<sequencer::ForwardRequest> InflightBatches::take_request(Instant now) {
  if (!last_entry_ || now - *last_entry_ > kTakeoverTimeout) return std::nullopt;
  if (open_.empty() || (open_.rbegin()->first <= offered_ && !word_due_ && newly_ended_.empty()))
    return std::nullopt;
  made_ = std::max(now, made_ + Duration(1));
  sequencer::ForwardRequest request{.epoch = epoch_,
                                    .seen = version_,
                                    .origin = origin_,
                                    .made = made_,
                                    .first_open = open_.begin()->second.submission.first_ticket()};
  for (auto& [number, stream] : streams_) {
    if (stream.closed && stream.closed()) hurry(number);
  }
  std::size_t weight = 0;
  for (auto next = open_.upper_bound(offered_);
       next != open_.end() && weight < sequencer::kMostWeightInRequest; ++next) {
    request.submissions.push_back(next->second.submission);
    weight += next->second.submission.weight;
    offered_ = next->first;
    // The end is told again with each batch, since this may be another broadcaster.
    if (const std::uint64_t stream = next->second.submission.stream;
        streams_.at(stream).hold_limit == sequencer::kEndedHoldLimit)
      newly_ended_.insert(stream);
  }
  std::erase_if(newly_ended_, [&](std::uint64_t stream) {
    request.ended.push_back(stream);
    return streams_.at(stream).last <= offered_;
  });
  word_due_ = !request.submissions.empty();
  return request;
}

bool InflightBatches::awaits(const sequencer::ForwardRequest& request) const {
  return request.epoch == epoch_ && last_entry_ && !open_.empty() &&
         (request.submissions.empty() || open_.begin()->first <= request.submissions.back().ticket);
}

void InflightBatches::applied(const sequencer::Entry& entry, Instant now, Replies& replies) {
  const bool takes_over = entry.epoch > epoch_;
  if (takes_over) {
    for (auto& [ticket, batch] : open_) batch.lost_with += ticket <= offered_ ? 1 : 0;
    lineage_ = entry.lineage;
    epoch_ = entry.epoch;
    broadcaster_ = entry.broadcaster;
    offered_ = 0;
  }
  for (const sequencer::Outcome& outcome : entry.outcomes) {
    if (outcome.origin == origin_) settle(outcome, entry, replies);
  }
  last_entry_ = now;
  word_due_ = true;
  if (!entry.successor.empty()) {
    last_entry_.reset();
    offered_ = 0;
  }
  version_ = entry.commit.version;
  const bool lapsed = replay_.replays(entry.commit.reading(), now);
  if (lapsed) {
    outdated_ = last_ticket_;
    ++lapses_;
  }
  if (lapsed || takes_over) refuse_held(now, replies);
}

void InflightBatches::uncouple(OpenBatches::iterator train) {
  std::vector<sequencer::Submission> writes = sequencer::uncouple(train->second.submission);
  const auto gathered = std::make_shared<GatheredReceipts>(writes.size(), train->second.done);
  for (std::size_t at = 0; sequencer::Submission & write : writes) {
    weight_ += write.weight;
    ++streams_.at(write.stream).open;
    Open& open = open_[write.ticket] = train->second;
    open.submission = std::move(write);
    open.done = std::bind_front(&GatheredReceipts::take, gathered, at++);
  }
  close(train);
}

void InflightBatches::settle(const sequencer::Outcome& outcome, const sequencer::Entry& entry,
                             Replies& replies) {
  auto open = open_.lower_bound(outcome.ticket);
  if (open == open_.end() || outcome.ticket < open->second.submission.first_ticket()) return;
  if (open->first != outcome.ticket) {
    uncouple(open);
    open = open_.find(outcome.ticket);
  }
  publishers::Receipt receipt = sequencer::decode_receipt(outcome.receipt);
  if (outcome.remember && open->second.submission.batch->opens_run) receipt.run = outcome.remember->run.id;
  // A number that is out of turn is told which is next, and so that the one before it has committed.
  const bool out_of_turn = receipt.status == Status::kRejected && open->second.submission.batch->sequence;
  if (!claims_commit(receipt) && !out_of_turn) {
    replies.emplace_back(close(open), std::move(receipt));
    return;
  }
  const Instant accepted = open->second.accepted;
  const std::uint64_t stream = open->second.submission.stream;
  auto& alike = unheard_[(outcome.channels & ChannelSet::first(entry.channels.size())).bits()];
  ++unheard_count_;
  alike.emplace_hint(alike.end(), entry.commit.version,
                     Unheard{std::move(receipt), close(open), accepted, stream});
}

void InflightBatches::heard(Lineage lineage, const sequencer::Watermarks& watermarks, Replies& replies) {
  if (lineage != lineage_) return;
  for (auto& [channels, alike] : unheard_) {
    const sequencer::DeliveryWatermark watermark =
        joint_watermark(watermarks, ChannelSet::from_bits(channels));
    while (!alike.empty() && alike.begin()->first <= watermark.heard) {
      auto& [version, batch] = *alike.begin();
      if (version <= watermark.given_up || watermark.awaits_pages()) {
        give_up(batch, replies);
      } else {
        replies.emplace_back(std::move(batch.done), std::move(batch.receipt));
      }
      alike.erase(alike.begin());
      --unheard_count_;
    }
  }
  std::erase_if(unheard_, [](const auto& at) { return at.second.empty(); });
  refuse_behind_unknown(replies);
}

void InflightBatches::expire(Instant now, Replies& replies) {
  refuse_held(now, replies);
  while (!open_.empty() && now - open_.begin()->second.accepted > sequencer::kReceiptDeadline) {
    const std::uint64_t stream = open_.begin()->second.submission.stream;
    give_up(stream, close(open_.begin()), "the log did not answer in time", replies);
  }
  for (auto& [channels, alike] : unheard_) {
    unheard_count_ -= std::erase_if(alike, [&](auto& at) {
      const bool late = now - at.second.accepted > sequencer::kReceiptDeadline;
      if (late) give_up(at.second, replies);
      return late;
    });
  }
  refuse_behind_unknown(replies);
}

void InflightBatches::give_up(const Unheard& batch, Replies& replies) {
  if (claims_commit(batch.receipt)) return give_up(batch.stream, batch.done, kNotHeard, replies);
  replies.emplace_back(batch.done, sequencer::refusal(Status::kTryAgain, "no monitor hears the air"));
}

void InflightBatches::give_up(std::uint64_t stream, Done done, const char* reason, Replies& replies) {
  replies.emplace_back(std::move(done), sequencer::refusal(Status::kUnknown, reason));
  const auto found = streams_.find(stream);
  if (found != streams_.end() && !std::exchange(found->second.broken, true)) newly_broken_ = true;
}

void InflightBatches::refuse_behind_unknown(Replies& replies) {
  if (!std::exchange(newly_broken_, false)) return;
  for (auto next = open_.upper_bound(offered_); next != open_.end();) {
    const auto held = next++;
    if (streams_.at(held->second.submission.stream).broken)
      replies.emplace_back(close(held), sequencer::refusal(Status::kTryAgain, kBroken));
  }
}

void InflightBatches::refuse_held(Instant now, Replies& replies) {
  const auto objection = [&](const Open& batch) -> std::string_view {
    const Stream& stream = streams_.at(batch.submission.stream);
    if (stream.broken) return kBroken;
    // It may be what brought them down, and must not take the rest.
    if (batch.lost_with >= kMostBroadcastersLost)
      return "two broadcasters have failed while they had the batch";
    if (batch.submission.ticket <= outdated_) return publishers::kOutOfTouch;
    return now - batch.accepted > stream.hold_limit ? "no server is broadcasting" : "";
  };
  for (auto next = open_.upper_bound(offered_); next != open_.end();) {
    const auto held = next++;
    if (const std::string_view reason = objection(held->second); !reason.empty())
      replies.emplace_back(close(held), sequencer::refusal(Status::kTryAgain, std::string(reason)));
  }
}

void InflightBatches::abandon(const std::string& reason, Replies& replies) {
  for (auto& [channels, alike] : unheard_) {
    for (auto& [version, batch] : alike) {
      const Status status = claims_commit(batch.receipt) ? Status::kUnknown : Status::kTryAgain;
      replies.emplace_back(std::move(batch.done), sequencer::refusal(status, reason));
    }
  }
  unheard_.clear();
  unheard_count_ = 0;
  while (!open_.empty()) {
    const Status status = open_.begin()->first <= offered_ ? Status::kUnknown : Status::kTryAgain;
    replies.emplace_back(close(open_.begin()), sequencer::refusal(status, reason));
  }
  last_entry_.reset();
  epoch_ = 0;
  ++lapses_;
}

InflightBatches::Done InflightBatches::close(OpenBatches::iterator open) {
  Done done = std::move(open->second.done);
  weight_ -= open->second.submission.weight;
  const auto stream = streams_.find(open->second.submission.stream);
  if (--stream->second.open == 0) {
    newly_ended_.erase(stream->first);
    streams_.erase(stream);
  }
  open_.erase(open);
  KESTREL_ASSERT(open_.empty() == (weight_ == 0));
  return done;
}

}  // namespace kestrel::ingest
