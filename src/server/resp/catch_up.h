// Finds out whether this server's schema is the feed's, for the replies that depend on its being so.
#pragma once

#include <atomic>

#include "server/resp/feed_service.h"

namespace kestrel::resp {

/// One answer holds for all the input that had been received when it was asked for.
class CatchUp {
 public:
  enum class State : std::uint8_t { kUnasked, kWaiting, kCurrent, kBehind };

  /// `wake` is called from any thread when there is an answer, even after this is gone.
  CatchUp(FeedService& feed, std::function<void()> wake) : feed_(feed), wake_(std::move(wake)) {}

  void ask() {
    *state_ = State::kWaiting;
    feed_.read([state = state_, wake = wake_](const store::ChannelStores* store) {
      *state = store != nullptr ? State::kCurrent : State::kBehind;
      wake();
    });
  }
  /// Not while it waits.
  void forget() { *state_ = State::kUnasked; }
  [[nodiscard]] State state() const { return *state_; }

 private:
  FeedService& feed_;
  std::function<void()> wake_;
  std::shared_ptr<std::atomic<State>> state_ = std::make_shared<std::atomic<State>>(State::kUnasked);
};

}  // namespace kestrel::resp
