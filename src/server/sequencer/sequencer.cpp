#include "server/sequencer/sequencer.h"

#include <algorithm>

#include "base/record/assert.h"
#include "format/report_codec/section_codec.h"
#include "server/sequencer/batch_gate.h"
#include "server/sequencer/timing.h"

namespace kestrel::sequencer {
namespace {

using Status = resp::Receipt::Status;

constexpr std::string_view kMightUndo = "the connection is closed, and the write might undo a later one";

Decision decide(const Waiting& batch, resp::Receipt receipt) {
  return {
      .origin = batch.submission.origin, .ticket = batch.submission.ticket, .receipt = std::move(receipt)};
}

bool reads(const Waiting& batch) {
  return std::ranges::count(batch.submission.batch->commands, Command::Kind::kRead, &Command::kind) > 0;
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

/// Null if the batch lists none, or several. Its publisher can split such a batch.
const std::string* only_new_key(const Batch& batch, const store::Store& store) {
  const std::string* key = nullptr;
  for (const Command& command : batch.commands) {
    if (command.kind != Command::Kind::kSet || store.find(command.key)) continue;
    if (key != nullptr && *key != command.key) return nullptr;
    key = &command.key;
  }
  return key;
}

/// Takes out the batches that the gate refuses.
void pass_through(BatchGate gate, const RetryTable& retries, std::vector<Waiting>& batches,
                  std::vector<Decision>& refused) {
  for (Waiting& batch : batches) {
    if (std::optional<resp::Receipt> receipt = gate.check(batch.submission)) {
      refused.push_back(decision_of(batch.submission, std::move(*receipt), retries));
      batch.submission.batch.reset();
    }
  }
  std::erase_if(batches, [](const Waiting& batch) { return !batch.submission.batch; });
}

}  // namespace

Proposal Sequencer::proposal(const store::Store& store, const RetryTable& retries, const Admission& admission,
                             Instant now) {
  short_of_room_ = needs_time_ = false;
  closed_connections_.begin_version();
  Proposal proposal;
  if (admission.closed.empty()) {
    std::vector<Decision> refused;
    std::vector<Waiting> batches = choose(admission.room, retries, now, refused);
    pass_through(BatchGate(admission.publishers, store.schema(), retries, admission.time), retries, batches,
                 refused);
    proposal = fit(std::move(batches), store, retries, admission);
    std::ranges::move(refused, std::back_inserter(proposal.decisions));
  }
  refuse_overdue(proposal, retries, admission, now);
  account(proposal, admission, now);
  return proposal;
}

bool Sequencer::awaits_log(const Waiting& batch, Instant now) const {
  return reads_paid_at_ > now && reads(batch);
}

void Sequencer::account(Proposal& proposal, const Admission& admission, Instant now) {
  std::vector<const Batch*> committed;
  for (std::size_t at = 0; at < proposal.spent.size(); ++at) {
    if (proposal.decisions[at].receipt.status != Status::kAcknowledged) continue;
    closed_connections_.committed(proposal.spent[at]);
    committed.push_back(proposal.spent[at].submission.batch.get());
    const bool is_repeat = proposal.decisions[at].receipt.version != 0;
    if (!is_repeat) publishers::note_sign_of_life(proposal.signs_of_life, *committed.back());
  }
  proposal.footprints = footprints_of(committed);
  std::size_t bytes_read = 0;
  for (const Decision& decision : proposal.decisions) bytes_read += bytes_read_by(decision.receipt);
  const std::size_t rate = kMostBytesReadInSecond / (admission.log_memory_bytes > kMostLogMemory ? 16 : 1);
  reads_paid_at_ =
      std::max(reads_paid_at_, now - std::chrono::seconds(1)) + from_seconds(share(bytes_read, rate));
}

std::vector<Waiting> Sequencer::choose(std::size_t room, const RetryTable& retries, Instant now,
                                       std::vector<Decision>& refused) {
  std::size_t air = 0;
  std::size_t weight = 0;
  using enum ClosedConnections::Verdict;
  ClosedConnections::Verdict verdict = kMayCommit;
  std::vector<ClosedConnections::Verdict> verdicts;
  const auto held = [&](const Waiting& batch) {
    if (awaits_log(batch, now)) return true;
    verdict = closed_connections_.judge(batch, waiting_, retries, now);
    return verdict == kWaits;
  };
  const auto accept = [&](const Waiting& batch) {
    // The first is tried whatever the estimate, since only coding it tells whether it can ever fit.
    const bool untried_first = weight == 0 && !batch.air_bytes;
    const auto estimate = static_cast<std::size_t>(air_for_weight_ * share(batch.submission.weight, 1));
    air += batch.air_bytes.value_or(estimate + 1);
    short_of_room_ = air > room;
    if (short_of_room_ && !untried_first) return false;
    if (weight > 0 && weight + batch.submission.weight > most_weight_) return false;
    weight += batch.submission.weight;
    if (verdict == kMayCommit) closed_connections_.chosen(batch);
    verdicts.push_back(verdict);
    return true;
  };
  std::vector<Waiting> batches;
  for (std::size_t at = 0; Waiting & batch : waiting_.take(room, now, accept, held)) {
    const ClosedConnections::Verdict its = verdicts[at++];
    if (its == kMayCommit) {
      batches.push_back(std::move(batch));
    } else {
      refused.push_back(decide(
          batch, refusal(Status::kTryAgain, std::string(its == kClosed ? kMightUndo : resp::kOutOfTouch))));
    }
  }
  return batches;
}

Proposal Sequencer::fit(std::vector<Waiting> batches, const store::Store& store, const RetryTable& retries,
                        const Admission& admission) {
  constexpr double kSafety = 0.85;
  // One great batch must not leave the versions after it short for long.
  constexpr std::size_t kLeastWeight = kMostWeightInVersion / 32;
  most_weight_ = std::min(most_weight_ + most_weight_ / 16, kMostWeightInVersion);
  while (!batches.empty()) {
    double kept = 0.5;
    try {
      Trial trial = try_out(batches, store, retries, admission);
      if (trial.fits) {
        trial.proposal.spent = std::move(batches);
        return std::move(trial.proposal);
      }
      short_of_room_ = trial.air > admission.room;
      if (batches.size() == 1 && trial.air > admission.largest) {
        if (std::optional<Proposal> move = move_first(batches.front(), store, admission))
          return std::move(*move);
      }
      if (batches.size() == 1) return turn_away(std::move(batches.front()), trial, admission);
      if (short_of_room_) kept = kSafety * share(admission.room, trial.air);
    } catch (const std::exception& failure) {
      // Whatever it was, the next broadcaster would meet it too.
      if (batches.size() == 1) return turn_away(std::move(batches.front()), failure, admission);
      most_weight_ = std::max(total_weight(batches) / 2, kLeastWeight);
    }
    waiting_.put_back(split_off(batches, kept));
  }
  return {};
}

Sequencer::Trial Sequencer::try_out(const std::vector<Waiting>& batches, const store::Store& store,
                                    const RetryTable& retries, const Admission& admission) {
  const bool alone = batches.size() == 1 && !admission.hurried;
  ProposalBuilder builder(store, retries, admission.loads, for_each_,
                          alone ? kMostEffortInBatch : kMostEffortInVersion);
  for (std::span<const Waiting> rest = batches; !rest.empty() && builder.bytes_read() <= kMostBytesRead;)
    rest = rest.subspan(builder.add(rest));
  Trial trial{.bytes_read = builder.bytes_read()};
  trial.proposal = std::move(builder).finish(admission.largest, alone);
  const Bytes& changes = trial.proposal.changes;
  // Even a batch that changes nothing is acknowledged only once its version has aired, so it needs room.
  trial.air = std::max<std::size_t>(changes.size(), 1);
  if (!changes.empty()) air_for_weight_ = (air_for_weight_ + share(trial.air, total_weight(batches))) / 2;
  trial.fits = trial.air <= admission.room && trial.bytes_read <= kMostBytesRead &&
               trial.air + trial.bytes_read <= admission.most_logged;
  // Changes that were committed and cannot be read would stop every server at every start.
  if (trial.fits) report_codec::decode_report(store.schema(), changes, trial.proposal.decoded, for_each_);
  return trial;
}

std::optional<Proposal> Sequencer::move_first(Waiting batch, const store::Store& store,
                                              const Admission& admission) {
  const std::string* key = only_new_key(*batch.submission.batch, store);
  const std::optional<Changes> move = key != nullptr ? store::room_for(store, *key) : std::nullopt;
  if (!move) return std::nullopt;
  Proposal proposal{.changes = report_codec::encode_report(store.schema(), *move, {}, for_each_)};
  report_codec::decode_report(store.schema(), proposal.changes, proposal.decoded, for_each_);
  // One record may be larger than the largest report. No reply waits for it, and nothing is admitted behind
  // it until the backlog allows.
  const std::size_t air = std::min(proposal.changes.size(), admission.largest);
  short_of_room_ = air > admission.room;
  batch.air_bytes = short_of_room_ ? std::optional(air) : std::nullopt;
  waiting_.put_back({std::move(batch)});
  return short_of_room_ ? Proposal() : std::move(proposal);
}

Proposal Sequencer::turn_away(Waiting batch, const Trial& trial, const Admission& admission) {
  Status status = Status::kRejected;
  std::string reason;
  if (trial.bytes_read > kMostBytesRead) {
    reason = "the batch reads more than " + std::to_string(kMostBytesRead) + " bytes";
  } else if (trial.air > admission.largest) {
    reason = "the batch takes " + std::to_string(trial.air) + " bytes of air, and this link allows " +
             std::to_string(admission.largest);
  } else if (trial.air + trial.bytes_read > admission.most_logged) {
    status = Status::kTryAgain;
    reason = "the log is so slow that a batch may put only " + std::to_string(admission.most_logged) +
             " bytes in it";
  } else {
    batch.air_bytes = trial.air;
    waiting_.put_back({std::move(batch)});
    return {};
  }
  return {.decisions = {decide(batch, refusal(status, too_large(reason)))}};
}

Proposal Sequencer::turn_away(Waiting batch, const std::exception& failure, const Admission& admission) {
  if (!admission.hurried) return {.decisions = {decide(batch, refusal(Status::kRejected, failure.what()))}};
  needs_time_ = true;
  waiting_.put_back({std::move(batch)});
  return {};
}

void Sequencer::refuse_overdue(Proposal& proposal, const RetryTable& retries, const Admission& admission,
                               Instant now) {
  std::string reason = admission.closed;
  if (reason.empty() && short_of_room_) reason = "the air is full: publish more slowly";
  const Duration limit = reason.empty() ? kQueueWaitLimit : kRoomWaitLimit;
  if (reason.empty()) reason = "the broadcaster is overloaded: publish more slowly";
  const std::size_t most_bytes = std::min(kMostBytesRead, admission.most_logged / 4);
  std::size_t bytes = 0;
  for (const Waiting& batch : waiting_.take_older_than(now - limit, kMostOverdueInVersion)) {
    // A repeat needs no air, so it gets its first reply for as long as the entry has room for that.
    std::optional<resp::Receipt> first;
    // While publishing is closed the log may not be trimmed, so no rows go into it.
    const bool may_log = admission.closed.empty() ? !awaits_log(batch, now) : !reads(batch);
    if (bytes <= most_bytes && may_log && !batch.submission.batch->spoilt)
      first = answer_to_repeat(retries, *batch.submission.batch);
    if (first) {
      bytes += batch.submission.weight + bytes_read_by(*first);
      drop_unasked_rows(*first, *batch.submission.batch);
    }
    proposal.decisions.push_back(decision_of(
        batch.submission, first ? std::move(*first) : refusal(Status::kTryAgain, reason), retries));
  }
}

}  // namespace kestrel::sequencer
