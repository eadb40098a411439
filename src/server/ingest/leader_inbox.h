// Where other threads leave work for this server while it is the broadcaster.
#pragma once

#include <mutex>

#include "base/record/schema.h"
#include "server/publishers/publisher_table.h"
#include "server/sequencer/submission.h"

namespace kestrel::ingest {

/// Safe to call from any thread. Each call that leaves work says whether a session is there to take it.
class LeaderInbox {
 public:
  struct Work {
    std::vector<sequencer::ForwardRequest> requests;  ///< Bounded by each origin's InflightBatches.
    std::optional<std::string> successor;             ///< Empty text leaves the choice to the broadcaster.
    std::optional<Schema> schema;
    std::vector<publishers::PublisherTable> publishers;  ///< Each is to follow the revision before its own.
  };

  void open(Epoch epoch) {
    const std::scoped_lock lock(mutex_);
    epoch_ = epoch;
    work_ = {};
  }
  void close() { open(0); }

  bool offer(sequencer::ForwardRequest request, Instant now) {
    request.arrived = now;
    const std::scoped_lock lock(mutex_);
    if (epoch_ == 0 || request.epoch != epoch_) return false;
    work_.requests.push_back(std::move(request));
    return true;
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

  /// Adds what has been left since the last call to `work`.
  void move_into(Work& work) {
    const std::scoped_lock lock(mutex_);
    for (sequencer::ForwardRequest& request : work_.requests) work.requests.push_back(std::move(request));
    if (work_.successor) work.successor = work_.successor;
    if (work_.schema) work.schema = work_.schema;
    for (publishers::PublisherTable& table : work_.publishers) work.publishers.push_back(std::move(table));
    work_ = {};
  }

 private:
  std::mutex mutex_;
  Epoch epoch_ = 0;
  Work work_;
};

}  // namespace kestrel::ingest
