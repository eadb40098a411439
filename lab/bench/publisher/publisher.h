// Publishes a share of a workload's updates on time, through failovers.
#pragma once

#include <atomic>
#include <stop_token>

#include "lab/bench/publisher/resp_connection.h"
#include "lab/bench/publisher/spelled_batches.h"
#include "lab/bench/publisher/unacknowledged_batches.h"

namespace kestrel::lab::publisher {

struct PublisherSettings {
  const workload::Updates* updates = nullptr;
  std::string key_field;
  std::vector<os::UdpAddress> servers;         ///< In the order in which a publisher tries them.
  recording::Time start;                       ///< The workload's time zero.
  std::size_t count = 1;                       ///< Of publishers. They take the lines in turn.
  std::size_t ahead_bytes = kUsualAheadBytes;  ///< What each may spell before it is due.
  Duration patience{};                         ///< For the last outcomes.
  /// Is given each BatchEnded and PublisherStopped, on any thread.
  std::function<void(const recording::Event&)> record;
};

class Publisher {
 public:
  /// `settings` must outlive it. Each number begins with another server.
  Publisher(const PublisherSettings& settings, std::uint32_t number);

  /// Publishes until it is stopped or the updates run out, and then waits for the last outcomes. Gives the
  /// processor time that it used.
  Duration run(const std::stop_token& stop);
  /// When it took its last line or the time for that had long passed, or else Time::max(). May be called from
  /// any thread.
  [[nodiscard]] recording::Time ran_out_at() const { return ran_out_at_; }
  /// Some of the keys that it changed: the latest `count`, and a sample of as many more.
  [[nodiscard]] std::vector<std::string> changed_keys(std::size_t count) const;

 private:
  [[nodiscard]] bool has_lines() const { return line_ < lines_.size(); }
  [[nodiscard]] recording::Time due(std::size_t line) const { return settings_.start + lines_[line].at; }
  /// Gives how long it may wait before it looks again.
  Duration take_due_batches();
  void record_backlog() const;
  void open_run();
  void exchange(Duration timeout);
  void take_reply(const redisReply& reply);
  void move_to_next_server();

  const PublisherSettings& settings_;
  const std::vector<workload::Updates::Line>& lines_;
  std::uint32_t number_;
  std::size_t line_;  ///< The next that it will take.
  SpelledBatches spelled_;
  std::atomic<recording::Time> ran_out_at_ = recording::Time::max();
  UnacknowledgedBatches outbox_;
  std::size_t server_;
  RespConnection connection_;
  recording::Time last_news_;
  recording::Time last_difficulty_;
  std::size_t servers_left_in_silence_ = 0;
};

}  // namespace kestrel::lab::publisher
