// Publishes a workload's updates on time, through failovers.
#pragma once

#include <atomic>
#include <stop_token>

#include "lab/bench/publisher/resp_connection.h"
#include "lab/bench/publisher/unacknowledged_batches.h"
#include "lab/workload/layout.h"
#include "lab/workload/updates.h"

namespace kestrel::lab::publisher {

struct PublisherSettings {
  std::filesystem::path workload;
  std::vector<os::UdpAddress> servers;
  recording::Time start;  ///< The workload's time zero.
};

class Publisher {
 public:
  Publisher(PublisherSettings settings, UnacknowledgedBatches::Recorder record);

  /// Publishes until the file ends or it is stopped, then waits up to `patience` for the last outcomes.
  void run(const std::stop_token& stop, Duration patience);
  /// When the last line was taken, or Time::max(). May be called from any thread.
  [[nodiscard]] recording::Time ran_out_at() const { return ran_out_at_; }
  /// Some of the keys that it changed: the latest, and a sample of all.
  [[nodiscard]] std::vector<std::string> changed_keys() const;

 private:
  void take_due_batches();
  void note_change(std::string_view key);
  void open_run();
  void exchange(Duration timeout);
  void take_reply(const redisReply& reply);
  void move_to_next_server();

  PublisherSettings settings_;
  std::string key_field_;
  workload::UpdateStream updates_;
  const workload::UpdateBatch* next_;
  std::uint64_t line_ = 0;
  std::atomic<recording::Time> ran_out_at_ = recording::Time::max();
  UnacknowledgedBatches outbox_;
  std::size_t server_ = 0;
  RespConnection connection_;
  recording::Time last_news_;
  recording::Time last_difficulty_;
  std::size_t servers_left_in_silence_ = 0;
  std::uint64_t changes_ = 0;
  std::vector<std::string> latest_keys_;
  std::vector<std::string> sampled_keys_;
};

}  // namespace kestrel::lab::publisher
