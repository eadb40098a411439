#include "server/sequencer/admission_queue.h"

#include <queue>

#include "base/record/assert.h"
#include "server/sequencer/timing.h"

namespace kestrel::sequencer {

std::size_t total_weight(const std::vector<Waiting>& batches) {
  std::size_t weight = 0;
  for (const Waiting& batch : batches) weight += batch.submission.weight;
  return weight;
}

void AdmissionQueue::add(ForwardRequest request, Instant now) {
  for (Submission& submission : request.submissions) {
    Ticket& last = last_tickets_[submission.origin];
    if (submission.ticket <= last) continue;
    last = submission.ticket;
    PublisherQueue& queue = queue_for(submission);
    weight_ += submission.weight;
    queue.batches.push_back({.submission = std::move(submission),
                             .arrived = now,
                             .place = ++arrivals_,
                             .accepted = request.accepted});
  }
  for (const auto& [origin, stream] : request.ended) {
    ended_[{origin, stream}] = now;
    if (const auto found = queues_.find({"", origin, stream}); found != queues_.end())
      found->second.ended = std::min(found->second.ended, ++endings_);
  }
}

bool AdmissionQueue::has_ended(const Waiting& batch) const {
  return batch.submission.batch->left_behind || ended_.contains(batch.submission.connection());
}

std::vector<Waiting> AdmissionQueue::take(std::size_t room, Instant now, const Test& accept,
                                          const Test& held) {
  std::erase_if(ended_, [&](const auto& at) { return now - at.second > kReceiptDeadline; });
  std::erase_if(queues_, [](const auto& at) { return at.second.batches.empty(); });
  const bool backed_up = std::ranges::any_of(
      queues_, [&](const auto& at) { return now - at.second.batches.front().arrived > kEndedHoldLimit; });
  const auto finish = [](const PublisherQueue* queue) {
    return queue->served + queue->batches.front().submission.weight;
  };
  const auto turn = [&](const PublisherQueue* queue) {
    const Waiting& batch = queue->batches.front();
    const bool goes_first = batch.passed_over && batch.air_bytes.value_or(0) <= room;
    return std::tuple(backed_up ? 0 : queue->ended, !goes_first, finish(queue));
  };
  const auto later = [&](const PublisherQueue* left, const PublisherQueue* right) {
    return turn(left) > turn(right);
  };
  std::priority_queue<PublisherQueue*, std::vector<PublisherQueue*>, decltype(later)> turns(later);
  const auto line_up = [&](PublisherQueue& queue) {
    if (!queue.batches.empty() && !held(queue.batches.front())) turns.push(&queue);
  };
  for (auto& [key, queue] : queues_) line_up(queue);

  std::vector<Waiting> taken;
  while (!turns.empty() && accept(turns.top()->batches.front())) {
    PublisherQueue* queue = turns.top();
    turns.pop();
    served_ = std::max(served_, queue->served);
    queue->served = finish(queue);
    taken.push_back(std::move(queue->batches.front()));
    queue->batches.pop_front();
    line_up(*queue);
  }
  if (!turns.empty()) turns.top()->batches.front().passed_over = true;
  weight_ -= total_weight(taken);
  KESTREL_ASSERT(turns.empty() || weight_ > 0);
  return taken;
}

void AdmissionQueue::put_back(std::vector<Waiting> batches) {
  weight_ += total_weight(batches);
  batches.front().passed_over = true;
  for (std::size_t left = batches.size(); left > 0; --left) {
    Waiting& batch = batches[left - 1];
    PublisherQueue& queue = queue_for(batch.submission);
    queue.served -= std::min<std::uint64_t>(queue.served, batch.submission.weight);
    served_ = std::min(served_, queue.served);
    queue.batches.push_front(std::move(batch));
  }
}

std::vector<Waiting> AdmissionQueue::take_older_than(Instant limit, std::size_t most) {
  std::vector<Waiting> taken;
  for (auto& [key, queue] : queues_) {
    for (; taken.size() < most && !queue.batches.empty() && queue.batches.front().arrived < limit;
         queue.batches.pop_front()) {
      taken.push_back(std::move(queue.batches.front()));
    }
  }
  weight_ -= total_weight(taken);
  return taken;
}

AdmissionQueue::PublisherQueue& AdmissionQueue::queue_for(const Submission& submission) {
  const std::string& publisher = submission.batch->publisher;
  QueueKey key =
      publisher.empty() ? QueueKey{"", submission.origin, submission.stream} : QueueKey{publisher, 0, 0};
  const auto [at, added] = queues_.try_emplace(std::move(key));
  if (added) at->second.served = served_;
  return at->second;
}

}  // namespace kestrel::sequencer
