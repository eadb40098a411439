#include "server/sequencer/admission_queue.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <queue>
#include <set>

#include "base/record/assert.h"
#include "server/sequencer/footprint.h"
#include "server/sequencer/timing.h"

namespace kestrel::sequencer {
namespace {

QueueKey queue_of(const Submission& submission) {
  const std::string& publisher = submission.batch->publisher;
  return publisher.empty() ? QueueKey{"", submission.origin, submission.stream} : QueueKey{publisher, 0, 0};
}

}  // namespace

std::size_t move_to_end(std::vector<Waiting>& batches, ChannelIndex channel) {
  std::set<QueueKey> held_up;
  absl::flat_hash_set<std::uint64_t> moved_keys;
  const auto follows_moved = [&](const CommandView& write) { return moved_keys.contains(write.key_hash); };
  std::vector<Waiting> moved;
  for (Waiting& batch : std::exchange(batches, {})) {
    const QueueKey queue = queue_of(batch.submission);
    const Batch& written = *batch.submission.batch;
    const bool moves =
        batch.channels.has(channel) || held_up.contains(queue) || any_write(written, follows_moved);
    if (moves) {
      held_up.insert(queue);
      for_each_write(written, [&](const CommandView& write) { moved_keys.insert(write.key_hash); });
    }
    (moves ? moved : batches).push_back(std::move(batch));
  }
  std::ranges::move(moved, std::back_inserter(batches));
  return batches.size() - moved.size();
}

bool keeps_judged_order(std::span<const Waiting> batches) {
  if (std::ranges::is_sorted(batches, {}, &Waiting::judged)) return true;
  absl::flat_hash_map<std::uint64_t, std::size_t> last_writers;
  return std::ranges::none_of(batches, [&](const Waiting& batch) {
    return any_write(*batch.submission.batch, [&](const CommandView& write) {
      return std::exchange(last_writers[write.key_hash], batch.judged) > batch.judged;
    });
  });
}

std::vector<Waiting> uncouple(const Waiting& train) {
  std::vector<Waiting> writes;
  for (Submission& write : uncouple(train.submission))
    writes.push_back({.submission = std::move(write),
                      .arrived = train.arrived,
                      .latest = train.latest,
                      .forwarded = train.forwarded,
                      .judged = train.judged});
  return writes;
}

std::size_t total_weight(std::span<const Waiting> batches) {
  std::size_t weight = 0;
  for (const Waiting& batch : batches) weight += batch.submission.weight;
  return weight;
}

void AdmissionQueue::add(ForwardRequest request, Instant now) {
  Origin& origin = origins_[request.origin];
  origin.clock.take(request);
  origin.heard = now;
  origin.first_open = std::max(origin.first_open, request.first_open);
  for (Submission& submission : request.submissions) {
    if (submission.ticket <= origin.last_ticket) continue;
    origin.last_ticket = submission.ticket;
    PublisherQueue& queue = queue_for(submission);
    weight_ += submission.weight;
    const Instant latest = std::min(origin.clock.latest(submission.batch->received), request.arrived);
    const std::size_t credit = take_credit(submission, now);
    queue.batches.push_back({.submission = std::move(submission),
                             .arrived = now,
                             .latest = latest,
                             .forwarded = request.made,
                             .credit = credit,
                             .taken_before = taken_});
  }
  for (const std::uint64_t stream : request.ended) {
    ended_[{request.origin, stream}] = now;
    ends_by_age_.emplace_back(now, Connection(request.origin, stream));
  }
}

void AdmissionQueue::keep_turn(const PublisherQueue& queue) {
  const Waiting& batch = queue.batches.front();
  const bool has_had_none = queue.served == queue.first_served;
  const std::size_t waited =
      has_had_none ? (taken_ - std::min(taken_, batch.taken_before)) / queues_.size() : 0;
  Credit& credit = credits_[batch.submission.batch->publisher_id];
  if (batch.credit + waited == 0 || credit.weight > batch.submission.weight) return;
  credit = {batch.submission.weight, credit.earned + batch.credit + waited, batch.arrived};
}

std::size_t AdmissionQueue::take_credit(const Submission& submission, Instant now) {
  constexpr Duration kKeptFor = std::chrono::minutes(1);
  const auto found = credits_.find(submission.batch->publisher_id);
  if (found == credits_.end()) return 0;
  Credit& credit = found->second;
  if (now - credit.arrived > kKeptFor) credit = {};
  return 2 * submission.weight < credit.weight
             ? 0
             : std::min(std::exchange(credit, {}).earned, submission.weight);
}

void AdmissionQueue::forget_old_ends(Instant now) {
  for (; !ends_by_age_.empty() && now - ends_by_age_.front().first > kReceiptDeadline;
       ends_by_age_.pop_front()) {
    const auto& [told, connection] = ends_by_age_.front();
    if (const auto end = ended_.find(connection); end != ended_.end() && end->second == told)
      ended_.erase(end);
  }
}

void AdmissionQueue::for_each(const std::function<void(const Waiting&)>& visit) const {
  for (const auto& [key, queue] : queues_) std::ranges::for_each(queue.batches, std::cref(visit));
}

bool AdmissionQueue::has_ended(const Waiting& batch) const {
  return ended_.contains(batch.submission.connection()) ||
         batch.submission.ticket < origins_.at(batch.submission.origin).first_open;
}

Moment AdmissionQueue::open_until(const Waiting& batch) const {
  const Instant time = batch.submission.batch->open_until;
  return {time, origins_.at(batch.submission.origin).clock.earliest(time)};
}

Moment AdmissionQueue::last_word(const Waiting& batch) const {
  const OriginClock& clock = origins_.at(batch.submission.origin).clock;
  return {clock.made(), clock.earliest(clock.made())};
}

Instant AdmissionQueue::origin_heard(const Waiting& batch) const {
  return origins_.at(batch.submission.origin).heard;
}

std::vector<Waiting*> AdmissionQueue::unrouted() {
  std::vector<Waiting*> found;
  for (auto& [key, queue] : queues_) {
    for (auto batch = queue.batches.rbegin(); batch != queue.batches.rend() && !batch->routed_under; ++batch)
      found.push_back(&*batch);
  }
  return found;
}

bool AdmissionQueue::has_next_over(std::size_t weight) const {
  return weight_ > weight && std::ranges::any_of(queues_, [&](const auto& at) {
           return !at.second.batches.empty() && at.second.batches.front().submission.weight > weight;
         });
}

Instant AdmissionQueue::horizon(Instant now) const {
  const bool backed_up = std::ranges::any_of(
      queues_, [&](const auto& at) { return now - at.second.batches.front().arrived > kEndedHoldLimit; });
  Instant horizon = Instant::max();
  for (const auto& [key, queue] : queues_) {
    const Waiting& first = queue.batches.front();
    if (!first.submission.batch->publisher.empty()) continue;
    if (!has_ended(first)) {
      horizon = std::min(horizon, last_word(first).earliest.value_or(Instant::min()));
    } else if (!backed_up) {
      horizon = Instant::min();
    }
  }
  return horizon;
}

std::vector<Waiting> AdmissionQueue::take(std::size_t room, Instant now, const Test& accept,
                                          const Test& held) {
  forget_old_ends(now);
  std::erase_if(queues_, [](const auto& at) { return at.second.batches.empty(); });
  const Instant any_order_until = horizon(now);
  const auto finish = [](const PublisherQueue* queue) {
    return queue->served + queue->batches.front().cost();
  };
  const auto turn = [&](const PublisherQueue* queue) {
    const Waiting& batch = queue->batches.front();
    const bool goes_first = batch.passed_over && batch.air_bytes.value_or(0) <= room;
    return std::tuple(std::max(batch.latest, any_order_until), !goes_first, finish(queue));
  };
  const auto later = [&](const PublisherQueue* left, const PublisherQueue* right) {
    return turn(left) > turn(right);
  };
  std::priority_queue<PublisherQueue*, std::vector<PublisherQueue*>, decltype(later)> turns(later);
  const auto line_up = [&](PublisherQueue& queue) {
    if (!queue.batches.empty()) turns.push(&queue);
  };
  for (auto& [key, queue] : queues_) line_up(queue);

  std::vector<Waiting> taken;
  while (!turns.empty()) {
    PublisherQueue* queue = turns.top();
    const bool waits = held(queue->batches.front());
    if (!waits && !accept(queue->batches.front())) break;
    turns.pop();
    if (queue->batches.front().must_uncouple) {
      uncouple_first(*queue);
      line_up(*queue);
    }
    if (waits) continue;
    served_ = std::max(served_, queue->served);
    queue->served = finish(queue);
    taken.push_back(std::move(queue->batches.front()));
    queue->batches.pop_front();
    line_up(*queue);
  }
  if (!turns.empty()) turns.top()->batches.front().passed_over = true;
  weight_ -= total_weight(taken);
  taken_ += total_weight(taken);
  KESTREL_ASSERT(turns.empty() || weight_ > 0);
  return taken;
}

void AdmissionQueue::uncouple_first(PublisherQueue& queue) {
  const std::vector<Waiting> writes = uncouple(queue.batches.front());
  weight_ += total_weight(writes) - queue.batches.front().submission.weight;
  queue.batches.pop_front();
  queue.batches.insert(queue.batches.begin(), writes.begin(), writes.end());
}

void AdmissionQueue::put_back(std::vector<Waiting> batches) {
  weight_ += total_weight(batches);
  taken_ -= std::min<std::uint64_t>(taken_, total_weight(batches));
  batches.front().passed_over = true;
  for (std::size_t left = batches.size(); left > 0; --left) {
    Waiting& batch = batches[left - 1];
    PublisherQueue& queue = queue_for(batch.submission);
    queue.served -= std::min<std::uint64_t>(queue.served, batch.cost());
    served_ = std::min(served_, queue.served);
    queue.batches.push_front(std::move(batch));
  }
}

std::vector<Waiting> AdmissionQueue::take_older_than(Instant limit, std::size_t most, const Test& wanted,
                                                     const Test& doomed) {
  std::vector<Waiting> taken;
  for (auto& [key, queue] : queues_) {
    std::vector<Waiting> spared;
    while (taken.size() + spared.size() < most && !queue.batches.empty()) {
      const bool is_doomed = spared.empty() && doomed(queue.batches.front());
      if (!is_doomed && queue.batches.front().arrived >= limit) break;
      const bool is_wanted = is_doomed || wanted(queue.batches.front());
      if (queue.batches.front().must_uncouple) {
        uncouple_first(queue);
        continue;
      }
      if (is_wanted) keep_turn(queue);
      (is_wanted ? taken : spared).push_back(std::move(queue.batches.front()));
      queue.batches.pop_front();
    }
    std::move(spared.rbegin(), spared.rend(), std::front_inserter(queue.batches));
  }
  weight_ -= total_weight(taken);
  return taken;
}

AdmissionQueue::PublisherQueue& AdmissionQueue::queue_for(const Submission& submission) {
  const auto [at, added] = queues_.try_emplace(queue_of(submission));
  if (added) at->second.served = at->second.first_served = served_;
  return at->second;
}

}  // namespace kestrel::sequencer
