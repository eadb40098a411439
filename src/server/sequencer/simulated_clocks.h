// Servers with wall clocks that a test sets, and a log that holds only what the feed clock commits.
#pragma once

#include <algorithm>

#include "server/sequencer/feed_clock.h"

namespace kestrel::sequencer {

class SimulatedClocks {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(100);

  struct Server {
    Duration error{};  ///< Of its wall clock.
    FeedClock clock;
    bool up = true;
    bool synchronised = false;
  };

  explicit SimulatedClocks(const std::vector<Duration>& errors) {
    for (const Duration error : errors) servers.push_back({error, FeedClock(errors.size())});
  }

  void set(const std::vector<Duration>& errors) {
    for (std::size_t index = 0; index < servers.size(); ++index) servers[index].error = errors.at(index);
  }

  void restart(std::size_t index) {
    servers[index].clock = FeedClock(servers.size());
    servers[index].up = true;
    if (index == leader_) leading_ = false;
  }

  void restart_all(Duration off_for) {
    for (std::size_t index = 0; index < servers.size(); ++index) restart(index);
    now_ += off_for;
  }

  void hand_over() {
    leader_ = (leader_ + 1) % servers.size();
    leading_ = false;
  }

  /// Lets one interval pass, and says whether an entry committed. One that is `lost` does not.
  bool tick(bool lost = false) {
    now_ += kInterval;
    if (!servers[leader_].up) hand_over();
    const std::vector<ServerClock> clocks = in_touch();
    if (!servers[leader_].up || clocks.size() <= servers.size() / 2 || !leads(clocks.size())) return false;
    FeedClock& clock = servers[leader_].clock;
    const FeedClock::Review review = clock.review(clocks, record_, last.time, now_);
    if (lost) return leading_ = false;
    review.stamp(last, last.time, now_);
    doubt = review.doubt;
    record_ = review.record;
    clock.confirm();
    for (Server& server : servers) {
      server.clock.note_wall_clock(true_time() + server.error, now_);
      if (server.up && &server.clock != &clock) server.clock.observe(last, now_);
    }
    return true;
  }

  /// Gives the feed clock's error at the end.
  Duration run(Duration span) {
    for (const Instant end = now_ + span; now_ < end;) tick();
    return error();
  }

  [[nodiscard]] FeedTime true_time() const { return FeedTime(now_.time_since_epoch() + kTrueOffset); }
  [[nodiscard]] Duration error() const { return last.reading() - true_time(); }

  std::vector<Server> servers;
  Commit last;
  std::string doubt;

 private:
  static constexpr Duration kTrueOffset = std::chrono::hours(500'000);

  [[nodiscard]] std::vector<ServerClock> in_touch() const {
    std::vector<ServerClock> clocks;
    for (std::size_t index = 0; index < servers.size(); ++index) {
      const Server& server = servers[index];
      if (server.up)
        clocks.push_back({"s" + std::to_string(index), kTrueOffset + server.error, server.synchronised});
    }
    return clocks;
  }

  bool leads(std::size_t clocks) {
    if (leading_) return true;
    FeedClock& clock = servers[leader_].clock;
    for (const Server& server : servers) {
      if (const auto reading = server.clock.read(now_); reading && server.up)
        clock.keep_up_with(*reading, server.clock.set_back(), now_);
    }
    return leading_ = clock.may_lead(clocks, record_, now_);
  }

  Instant now_{std::chrono::hours(50)};
  std::size_t leader_ = 0;
  bool leading_ = false;
  ClockRecord record_;
};

}  // namespace kestrel::sequencer
