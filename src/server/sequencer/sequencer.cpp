#include "server/sequencer/sequencer.h"

#include <algorithm>

#include "base/record/assert.h"
#include "server/sequencer/batch_gate.h"
#include "server/sequencer/timing.h"

namespace kestrel::sequencer {
namespace {

using Status = resp::Receipt::Status;

Decision decide(const Waiting& batch, resp::Receipt receipt) {
  return {
      .origin = batch.submission.origin, .ticket = batch.submission.ticket, .receipt = std::move(receipt)};
}

double share(std::size_t part, std::size_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<std::size_t>(whole, 1));
}

/// Leaves the first batches that make up `fraction` of the weight: at least one, and fewer than all.
std::vector<Waiting> split_off(std::vector<Waiting>& batches, double fraction) {
  KESTREL_ASSERT(batches.size() > 1);
  const std::size_t whole = total_weight(batches);
  auto cut = batches.begin() + 1;
  for (std::size_t weight = batches.front().submission.weight; cut + 1 != batches.end(); ++cut) {
    weight += cut->submission.weight;
    if (share(weight, whole) > fraction) break;
  }
  std::vector<Waiting> rest(std::make_move_iterator(cut), std::make_move_iterator(batches.end()));
  batches.erase(cut, batches.end());
  return rest;
}

/// Takes out the batches that the gate refuses.
std::vector<Decision> pass_through(BatchGate gate, std::vector<Waiting>& batches) {
  std::vector<Decision> refused;
  for (Waiting& batch : batches) {
    if (std::optional<resp::Receipt> receipt = gate.check(batch.submission)) {
      refused.push_back(decide(batch, std::move(*receipt)));
      batch.submission.batch.reset();
    }
  }
  std::erase_if(batches, [](const Waiting& batch) { return !batch.submission.batch; });
  return refused;
}

}  // namespace

Proposal Sequencer::proposal(const store::Store& store, const RetryTable& retries, const Admission& admission,
                             Instant now) {
  short_of_room_ = false;
  Proposal proposal;
  if (admission.closed.empty()) {
    std::vector<Waiting> batches = choose(admission.room);
    std::vector<Decision> refused = pass_through(BatchGate(), batches);
    proposal = fit(std::move(batches), store, retries, admission);
    std::ranges::move(refused, std::back_inserter(proposal.decisions));
  }
  refuse_overdue(proposal, retries, admission, now);
  return proposal;
}

std::vector<Waiting> Sequencer::choose(std::size_t room) {
  std::size_t air = 0;
  std::size_t weight = 0;
  return waiting_.take(room, [&](const Waiting& batch) {
    // The first is tried whatever the estimate, since only coding it tells whether it can ever fit.
    const bool untried_first = weight == 0 && !batch.air_bytes;
    const auto estimate = static_cast<std::size_t>(air_for_weight_ * share(batch.submission.weight, 1));
    air += batch.air_bytes.value_or(estimate + 1);
    short_of_room_ = air > room;
    if (short_of_room_ && !untried_first) return false;
    if (weight > 0 && weight + batch.submission.weight > kMostWeightInVersion) return false;
    weight += batch.submission.weight;
    return true;
  });
}

Proposal Sequencer::fit(std::vector<Waiting> batches, const store::Store& store, const RetryTable& retries,
                        const Admission& admission) {
  while (!batches.empty()) {
    ProposalBuilder builder(store, retries, admission.loads, for_each_);
    for (std::span<const Waiting> rest = batches; !rest.empty() && builder.bytes_read() <= kMostBytesRead;)
      rest = rest.subspan(builder.add(rest));
    const std::size_t bytes_read = builder.bytes_read();
    Proposal proposal = std::move(builder).finish(admission.largest);
    // Even a batch that changes nothing is acknowledged only once its version has aired, so it needs room.
    const std::size_t air = std::max<std::size_t>(proposal.changes.size(), 1);
    if (!proposal.changes.empty())
      air_for_weight_ = (air_for_weight_ + share(air, total_weight(batches))) / 2;
    if (air <= admission.room && bytes_read <= kMostBytesRead) {
      proposal.spent = std::move(batches);
      return proposal;
    }

    short_of_room_ = air > admission.room;
    if (batches.size() == 1) return turn_away(std::move(batches.front()), air, bytes_read, admission);
    constexpr double kSafety = 0.85;
    waiting_.put_back(split_off(batches, short_of_room_ ? kSafety * share(admission.room, air) : 0.5));
  }
  return {};
}

Proposal Sequencer::turn_away(Waiting batch, std::size_t air_bytes, std::size_t bytes_read,
                              const Admission& admission) {
  std::string reason;
  if (bytes_read > kMostBytesRead) {
    reason = "the batch reads more than " + std::to_string(kMostBytesRead) + " bytes: split it";
  } else if (air_bytes > admission.largest) {
    reason = "the batch takes " + std::to_string(air_bytes) + " bytes of air, and this link allows " +
             std::to_string(admission.largest) + ": split it";
  } else {
    batch.air_bytes = air_bytes;
    waiting_.put_back({std::move(batch)});
    return {};
  }
  return {.decisions = {decide(batch, refusal(Status::kRejected, reason))}};
}

void Sequencer::refuse_overdue(Proposal& proposal, const RetryTable& retries, const Admission& admission,
                               Instant now) {
  std::string reason = admission.closed;
  if (reason.empty() && short_of_room_) reason = "the air is full: publish more slowly";
  const Duration limit = reason.empty() ? kQueueWaitLimit : kRoomWaitLimit;
  if (reason.empty()) reason = "the broadcaster is overloaded: publish more slowly";
  for (const Waiting& batch : waiting_.take_older_than(now - limit)) {
    // A batch that committed on an earlier try must not be told that it did not.
    const std::optional<RetryKey> key = retry_key_of(*batch.submission.batch);
    const std::optional<resp::Receipt> first = key ? answer_to_repeat(retries, *key) : std::nullopt;
    proposal.decisions.push_back(decide(batch, first.value_or(refusal(Status::kTryAgain, reason))));
  }
}

}  // namespace kestrel::sequencer
