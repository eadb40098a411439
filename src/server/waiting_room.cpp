#include "server/waiting_room.h"

#include <queue>

namespace kestrel::server {

std::size_t total_weight(const std::vector<Waiting>& batches) {
  std::size_t weight = 0;
  for (const Waiting& batch : batches) weight += batch.submission.weight;
  return weight;
}

void WaitingRoom::add(Parcel parcel, Instant now) {
  for (Submission& submission : parcel.submissions) {
    Ticket& last = last_tickets_[submission.origin];
    if (submission.ticket <= last) continue;
    last = submission.ticket;
    Lane& lane = lane_for(submission);
    weight_ += submission.weight;
    lane.batches.push_back({.submission = std::move(submission), .arrived = now});
  }
}

std::vector<Waiting> WaitingRoom::take(const std::function<bool(const Waiting&)>& accept) {
  std::erase_if(lanes_, [](const auto& at) { return at.second.batches.empty(); });
  const auto finish = [](const Lane* lane) { return lane->served + lane->batches.front().submission.weight; };
  const auto later = [&](const Lane* left, const Lane* right) { return finish(left) > finish(right); };
  std::priority_queue<Lane*, std::vector<Lane*>, decltype(later)> turns(later);
  for (auto& [key, lane] : lanes_) turns.push(&lane);

  std::vector<Waiting> taken;
  while (!turns.empty() && accept(turns.top()->batches.front())) {
    Lane* lane = turns.top();
    turns.pop();
    served_ = std::max(served_, lane->served);
    lane->served = finish(lane);
    taken.push_back(std::move(lane->batches.front()));
    lane->batches.pop_front();
    if (!lane->batches.empty()) turns.push(lane);
  }
  weight_ -= total_weight(taken);
  return taken;
}

void WaitingRoom::put_back(std::vector<Waiting> batches) {
  weight_ += total_weight(batches);
  for (std::size_t left = batches.size(); left > 0; --left) {
    Waiting& batch = batches[left - 1];
    Lane& lane = lane_for(batch.submission);
    lane.served -= std::min<std::uint64_t>(lane.served, batch.submission.weight);
    served_ = std::min(served_, lane.served);
    lane.batches.push_front(std::move(batch));
  }
}

std::vector<Waiting> WaitingRoom::take_older_than(Instant limit) {
  std::vector<Waiting> taken;
  for (auto& [key, lane] : lanes_) {
    for (; !lane.batches.empty() && lane.batches.front().arrived < limit; lane.batches.pop_front()) {
      taken.push_back(std::move(lane.batches.front()));
    }
  }
  weight_ -= total_weight(taken);
  return taken;
}

WaitingRoom::Lane& WaitingRoom::lane_for(const Submission& submission) {
  const std::string& publisher = submission.batch->publisher;
  LaneKey key =
      publisher.empty() ? LaneKey{"", submission.origin, submission.stream} : LaneKey{publisher, 0, 0};
  const auto [at, added] = lanes_.try_emplace(std::move(key));
  if (added) at->second.served = served_;
  return at->second;
}

}  // namespace kestrel::server
