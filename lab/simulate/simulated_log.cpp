#include "lab/simulate/simulated_log.h"

#include <algorithm>

namespace kestrel::lab::simulate {

using etcd_log::LogResult;

namespace {

/// No two simulated lineages have one number, so a name need not be drawn.
LineageName name_of(Lineage lineage) { return lineage << 32U; }

}  // namespace

void SimulatedLog::begin_lineage(Lineage lineage, Version version) {
  head_ = {.version = version, .lineage = lineage, .origin = lineage, .name = name_of(lineage)};
  trimmed_ = version;
  entries_.clear();
  bytes_ = 0;
  calls_.clear();
}

void SimulatedLog::seed(Copy from, Lineage lineage) {
  head_ = std::move(from.head);
  head_.branch(lineage, name_of(lineage));
  trimmed_ = from.trimmed;
  entries_ = std::move(from.entries);
  bytes_ = from.bytes;
  calls_.clear();
}

void SimulatedLog::step(Time now) {
  last_step_ = std::exchange(now_, now);
  elect();
  std::erase_if(calls_,
                [&](const std::shared_ptr<Call>& call) { return advance(*call, call.use_count() == 1); });
}

void SimulatedLog::elect() {
  if (leader_ && !has_majority(*leader_)) {
    leader_.reset();
    election_ends_ = now_ + 200ms + dice_.up_to(200ms);
  }
  if (!leader_) {
    const std::size_t candidate = dice_.below(machines_.size());
    if (now_ >= election_ends_ && has_majority(candidate)) leader_ = candidate;
  } else if (now_ >= next_probe_) {
    // The leader's supervisor times small writes, and yields if they stay slow.
    const std::size_t leader = *leader_;
    next_probe_ = now_ + commit_time(leader) + 50ms;
    if (slow_spell_.lasts() && now_ >= yield_not_before_.at(leader)) {
      yield_not_before_.at(leader) = now_ + 30s;
      stalled_until_ = std::max(stalled_until_, now_ + commit_time(leader));
      move_leader(leader + 1);
    }
    slow_spell_.note(commit_time(*leader_));
  }
}

bool SimulatedLog::has_majority(std::size_t server) const {
  std::size_t voters = 0;
  for (std::size_t other = 0; other < machines_.size(); ++other)
    voters += machines_.linked(server, other, now_) ? 1 : 0;
  return voters > machines_.size() / 2;
}

bool SimulatedLog::serves(std::size_t server) const {
  return leader_ && now_ >= std::max(stalled_until_, machines_[server].cut_from_log_until) &&
         machines_.linked(server, *leader_, now_);
}

Duration SimulatedLog::commit_time(std::size_t server) const {
  std::vector<Duration> disks(machines_.size());
  std::ranges::transform(machines_, disks.begin(), &Troubles::disk);
  std::ranges::sort(disks);
  return std::max({disks[disks.size() / 2], machines_[server].disk, machines_[leader_.value_or(0)].disk});
}

std::shared_ptr<const SimulatedLog::Call> SimulatedLog::call(std::size_t server, Request request) {
  const auto* append = std::get_if<engine::AppendEntry>(&request);
  const std::size_t pieces = append != nullptr ? append->bytes.size() / etcd_log::kPieceBytes : 0;
  return calls_.emplace_back(
      std::make_shared<Call>(Call{server, std::move(request), now_, now_ + dice_.up_to(1ms), pieces}));
}

bool SimulatedLog::advance(Call& call, bool abandoned) {
  if (abandoned && (call.pieces > 0 || dice_.happens(now_ - last_step_, 500ms))) return true;
  // A call that has left its server no longer needs that server.
  if (now_ < call.due || !(abandoned ? leader_ && serves(*leader_) : serves(call.server))) return false;
  if (abandoned && !dice_.happens(now_ - last_step_, 500ms)) return false;
  call.due = std::max(call.due, last_step_) + commit_time(call.server);
  const LogResult result = decide(call);
  if (result == LogResult::kUnknown) return false;
  call.result = result;
  call.head = head_;
  return true;
}

LogResult SimulatedLog::decide(Call& call) {
  if (const auto* claim = std::get_if<failover::Claim>(&call.request)) {
    if (head_.epoch != claim->epoch || head_.version != claim->version) return LogResult::kRefused;
    ++head_.epoch;
    head_.holder = server_name(call.server);
  } else if (auto* append = std::get_if<engine::AppendEntry>(&call.request)) {
    if (head_.epoch != append->epoch || head_.version + 1 != append->version) return LogResult::kRefused;
    if (call.pieces > 0) {
      --call.pieces;
      ++pulses_;
      return LogResult::kUnknown;
    }
    ++head_.version;
    bytes_ += append->bytes.size();
    entries_.push_back({std::move(append->bytes), last_step_});
    on_commit_(entries_.back().bytes);
  }
  return LogResult::kCommitted;
}

std::optional<sequencer::LogInbox::Event> SimulatedLog::news(std::size_t server, Follower& follower,
                                                             Instant clock) const {
  if (!serves(server)) return std::nullopt;
  if (follower.lineage != head_.lineage) return head_;
  if (follower.version < trimmed_) return sequencer::LogInbox::Trimmed{trimmed_ + 1};
  if (follower.version < head_.version) {
    const Stored& next = entries_[follower.version - trimmed_];
    if (now_ < next.committed + commit_time(server)) return std::nullopt;
    return sequencer::LogInbox::Delivered{++follower.version, next.bytes, clock};
  }
  if (follower.epoch == head_.epoch && follower.pulses == pulses_) return std::nullopt;
  follower.epoch = head_.epoch;
  follower.pulses = pulses_;
  return head_;
}

void SimulatedLog::trim(std::size_t server, Version version) {
  if (!serves(server) || version > head_.version) return;
  for (; trimmed_ < version; ++trimmed_, entries_.pop_front()) bytes_ -= entries_.front().bytes.size();
}

}  // namespace kestrel::lab::simulate
