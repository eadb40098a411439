// Carries what the log delivers from its thread to the engine's.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <variant>

#include "server/etcd_log/replicated_log.h"

namespace kestrel::sequencer {

/// Holds the log's thread back while it is full.
class LogInbox final : public etcd_log::LogListener {
 public:
  struct Delivered {
    Version version = 0;
    Bytes entry;
    Instant arrival;
  };
  struct Trimmed {
    Version first_kept = 0;
  };
  using Event = std::variant<Delivered, etcd_log::LogHead, Trimmed>;

  /// Follows the log from construction to destruction.
  LogInbox(etcd_log::ReplicatedLog& log, Version applied);
  ~LogInbox() override;
  LogInbox(const LogInbox&) = delete;
  LogInbox& operator=(const LogInbox&) = delete;

  std::optional<Event> take(Duration longest_wait);
  /// Ends the present wait in take(), or else the next.
  void interrupt();
  [[nodiscard]] bool empty();

  void on_entry(Version version, ByteView entry) override;
  void on_head(const etcd_log::LogHead& head) override;
  void on_trimmed(Version first_kept) override;

 private:
  static constexpr std::size_t kMostBytes = std::size_t{32} << 20U;

  void push(Event event);

  etcd_log::ReplicatedLog& log_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Event> events_;
  std::size_t bytes_ = 0;
  bool closed_ = false;
  bool interrupted_ = false;
};

}  // namespace kestrel::sequencer
