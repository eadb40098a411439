// A host's side of one connection.
#pragma once

#include "terminal/runtime/own_terminal.h"
#include "terminal/sharing/boards.h"
#include "terminal/sharing/connection.h"

namespace kestrel::sharing {

/// Any one user may take half of each.
inline constexpr std::size_t kMostConnections = 2000;
inline constexpr std::size_t kMostObjects = 8000;
inline constexpr std::size_t kMostBytesInTransit = std::size_t{256} << 20U;
inline constexpr std::size_t kMostBoardBytes = std::size_t{128} << 20U;

/// The watches and snapshots of one guest. They end with its last connection.
class Hold;
struct GuestSession;

/// What a host's connections share.
struct Premises {
  runtime::OwnTerminal& terminal;
  Bulletin& bulletin;
  Allowance connections{kMostConnections};
  Allowance objects{kMostObjects};
  Allowance in_transit{kMostBytesInTransit};
  Allowance board_bytes{kMostBoardBytes};
  BoardKeeper boards{*terminal.state(), bulletin};
  std::mutex decoding;
  std::mutex mutex;  ///< Guards `sessions` and `hold`.
  std::map<std::pair<uid_t, std::uint64_t>, std::weak_ptr<GuestSession>> sessions;
  std::weak_ptr<Hold> hold;  ///< The last that was offered for sharing.

  [[nodiscard]] std::size_t guests();
  [[nodiscard]] bool hosts_pin_within(Timestamp from, Timestamp until);
};

/// Answers calls until the guest hangs up, breaks the protocol or leaves a frame unfinished for 5 s. It holds
/// no lock while it waits for the guest, and ends only by throwing.
[[noreturn]] void serve_guest(Premises& premises, const Connection& connection, const std::stop_token& stop);

}  // namespace kestrel::sharing
