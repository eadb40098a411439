// Where other threads leave work for this server while it is the broadcaster.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>

#include "base/record/limits.h"
#include "base/record/schema.h"
#include "server/publishers/publisher_table.h"
#include "server/sequencer/submission.h"

namespace kestrel::ingest {

/// Safe to call from any thread. Each call that leaves work says whether a session is there to take it.
class LeaderInbox {
 public:
  /// The batches that have come since the last version took any.
  struct Gathered {
    std::size_t weight = 0;
    Instant latest;
  };
  /// What an operator has asked for.
  struct Work {
    std::optional<std::string> successor;  ///< Empty text leaves the choice to the broadcaster.
    std::optional<Schema> schema;
    std::vector<publishers::PublisherTable> publishers;  ///< Each is to follow the revision before its own.
    Bytes seat_change;            ///< The last that was offered. The authors of any others try again.
    std::optional<bool> freezes;  ///< For a rebuild, or no longer.
  };

  void open(Epoch epoch) {
    const std::scoped_lock lock(mutex_);
    epoch_ = epoch;
    work_ = {};
    requests_.clear();
    gathered_ = {};
    elapsed_.clear();
  }
  void close() { open(0); }

  bool offer(sequencer::ForwardRequest request, Instant now) {
    request.arrived = now;
    const std::scoped_lock lock(mutex_);
    if (epoch_ == 0 || request.epoch != epoch_) return false;
    for (const sequencer::Submission& each : request.submissions)
      gathered_ = {gathered_.weight + each.weight, std::max(gathered_.latest, now)};
    requests_.push_back(std::move(request));
    if (on_offer_) on_offer_(gathered_.weight);
    return true;
  }

  /// `call` is made under a lock, for each request that is taken, until another replaces it.
  void on_offer(std::function<void(std::size_t gathered_weight)> call) {
    const std::scoped_lock lock(mutex_);
    on_offer_ = std::move(call);
  }

  [[nodiscard]] bool has_requests(bool even_without_batches) {
    const std::scoped_lock lock(mutex_);
    return std::ranges::any_of(requests_, [&](const sequencer::ForwardRequest& request) {
      return even_without_batches || !request.submissions.empty();
    });
  }

  std::vector<sequencer::ForwardRequest> take_requests() {
    const std::scoped_lock lock(mutex_);
    gathered_ = {};
    return std::exchange(requests_, {});
  }

  [[nodiscard]] Gathered gathered() {
    const std::scoped_lock lock(mutex_);
    return gathered_;
  }

  /// Call for each of the epoch's versions, with the time that it stands for.
  void began(Version version, Duration gap) {
    const std::scoped_lock lock(mutex_);
    elapsed_.emplace(version, gap + (elapsed_.empty() ? Duration() : elapsed_.rbegin()->second));
    if (elapsed_.rbegin()->second - elapsed_.begin()->second > kOnAirDeadline)
      elapsed_.erase(elapsed_.begin());
  }

  /// The time that the versions after that one stand for, up to kOnAirDeadline.
  [[nodiscard]] Duration time_since(Version version) {
    const std::scoped_lock lock(mutex_);
    const auto then = elapsed_.lower_bound(version);
    return then == elapsed_.end() ? Duration() : elapsed_.rbegin()->second - then->second;
  }
  bool ask_to_hand_over(const std::string& successor) {
    const std::scoped_lock lock(mutex_);
    work_.successor = successor;
    return epoch_ != 0;
  }
  bool propose(Schema schema) {
    const std::scoped_lock lock(mutex_);
    work_.schema = std::move(schema);
    return epoch_ != 0;
  }
  bool propose(publishers::PublisherTable table) {
    const std::scoped_lock lock(mutex_);
    if (epoch_ != 0) work_.publishers.push_back(std::move(table));
    return epoch_ != 0;
  }

  bool propose_seats(ByteView change) {
    const std::scoped_lock lock(mutex_);
    if (epoch_ != 0) work_.seat_change.assign(change.begin(), change.end());
    return epoch_ != 0;
  }

  bool propose_freeze(bool freezes) {
    const std::scoped_lock lock(mutex_);
    work_.freezes = freezes;
    return epoch_ != 0;
  }

  /// Adds what has been left since the last call to `work`.
  void move_into(Work& work) {
    const std::scoped_lock lock(mutex_);
    if (work_.successor) work.successor = work_.successor;
    if (work_.schema) work.schema = work_.schema;
    if (work_.freezes) work.freezes = work_.freezes;
    if (!work_.seat_change.empty()) work.seat_change = std::move(work_.seat_change);
    for (publishers::PublisherTable& table : work_.publishers) work.publishers.push_back(std::move(table));
    work_ = {};
  }

 private:
  std::mutex mutex_;
  Epoch epoch_ = 0;
  Work work_;
  std::vector<sequencer::ForwardRequest> requests_;  ///< Bounded by each origin's InflightBatches.
  Gathered gathered_;
  std::function<void(std::size_t gathered_weight)> on_offer_;
  std::map<Version, Duration> elapsed_;
};

}  // namespace kestrel::ingest
