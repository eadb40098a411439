// A publisher's way to a feed, through whichever of its servers works.
#pragma once

#include <vector>

#include "tools/loader/reply_reader.h"
#include "tools/loader/server_socket.h"

namespace kestrel::loader {

/// Short, to leave a paused server soon. Leaving a slow one costs only a repeat.
inline constexpr Duration kReplyTimeout = std::chrono::seconds(5);

struct FeedAccess {
  std::vector<config::HostPort> servers;
  std::filesystem::path authority;  ///< Empty for plain TCP, which is allowed only on loopback.
  std::string publisher;
  std::string credential;
  Duration patience = std::chrono::seconds(60);  ///< How long to go on trying without any success.
};

/// Requests that are safe to send again, and whose replies come in order.
struct Exchange {
  std::size_t window = 1;                            ///< How many may be unanswered.
  std::function<std::optional<std::string>()> next;  ///< Spells the next request. None after the last.
  std::function<void(ReplyReader&)> read;            ///< Reads the oldest one's replies. It may be cut short.
};

class FeedLink {
 public:
  /// `on_trouble` hears why a server was left. Throws InputError.
  FeedLink(FeedAccess access, std::function<void(std::string_view)> on_trouble);

  /// After a temporary failure it sends the unanswered requests again, in order, to the next server.
  /// Throws Refusal, or InputError once its patience is spent.
  void run(const Exchange& exchange);
  void send(std::string request, const std::function<void(ReplyReader&)>& read);
  void ask(const std::vector<std::string_view>& words, const std::function<void(ReplyReader&)>& read);

 private:
  struct Open {
    Open(const config::HostPort& server, const std::filesystem::path& authority);
    ServerSocket socket;
    ReplyReader replies;
  };

  Open& connection();
  void give_up_or_wait(const TemporaryError& error);

  FeedAccess access_;
  std::function<void(std::string_view)> on_trouble_;
  std::unique_ptr<Open> open_;
  std::size_t turn_ = 0;
  std::optional<Instant> failing_since_;
};

std::string request_of(const std::vector<std::string_view>& words);

}  // namespace kestrel::loader
