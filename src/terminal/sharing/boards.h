// The watches of a host's guests, and the thread that keeps their answers fresh in shared memory.
#pragma once

#include <set>

#include "terminal/runtime/open_read.h"
#include "terminal/sharing/allowance.h"
#include "terminal/sharing/board_layout.h"

namespace kestrel::sharing {

/// A board only saves its guest a call. So whenever there is no room or time for one, it is left to lapse.
class HostedWatch {
 public:
  /// `take_room` gives a lease on that many bytes of shared memory, or null. Throws Refused.
  HostedWatch(runtime::SharedState& state, core::Query query, Duration refresh,
              std::function<Lease(std::size_t)> take_room);

  [[nodiscard]] bool is_refused() const;
  /// Nothing if the guest has not called lately.
  [[nodiscard]] std::optional<Duration> wanted_refresh(Instant now) const;
  /// If it makes a new board, it gives the descriptor in `made`.
  runtime::Attempt<LookCall::Result> look(std::uint64_t guests_board, os::Descriptor& made);
  void refresh();

 private:
  runtime::Attempt<Warranted> take();

  runtime::SharedState& state_;
  runtime::OpenRead read_;
  Duration refresh_;
  std::function<Lease(std::size_t)> take_room_;
  std::atomic<Instant> wanted_until_{};
  std::mutex mutex_;  ///< Guards the rest. It is taken before the terminal's locks.
  Lease room_;
  std::optional<Mapping> board_;
  std::uint64_t serial_ = 0;
};

class BoardKeeper {
 public:
  /// Both outlive it.
  BoardKeeper(runtime::SharedState& state, Bulletin& bulletin) : state_(state), bulletin_(bulletin) {}

  /// Refreshes the watch for as long as that wants it.
  void keep(const std::shared_ptr<HostedWatch>& watch);

 private:
  void run(const std::stop_token& stop);
  /// Gives the shortest time between refreshes that any watch wants, or nothing if none wants any.
  std::optional<Duration> refresh_all();

  runtime::SharedState& state_;
  Bulletin& bulletin_;
  std::mutex mutex_;
  std::set<std::weak_ptr<HostedWatch>, std::owner_less<>> watches_;
  os::Wakeup added_;
  std::jthread thread_;  ///< Starts with the first watch.
};

}  // namespace kestrel::sharing
