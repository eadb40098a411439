// The RESP server: publishers connect to it with any Redis client.
#pragma once

#include "server/resp/feed_service.h"
#include "server/resp/resp_settings.h"

namespace kestrel::resp {

struct RespCounters {
  std::uint64_t connections = 0;     ///< Open now.
  std::uint64_t buffered_bytes = 0;  ///< Requests and replies held now.
  std::uint64_t refused_connections = 0;
  std::uint64_t commands = 0;
  std::uint64_t error_replies = 0;
  std::uint64_t failed_logins = 0;
  Duration longest_wait{};    ///< Lately, from a write's arrival at this machine to its reply.
  Duration longest_holdup{};  ///< Lately, for which a publisher has sent more than the feed took.
};

/// Serves on threads of its own from construction to destruction. `feed` must outlive it. The callbacks that
/// it gave to `feed` only queue work, and stay safe to call after it is gone.
class RespServer {
 public:
  /// Throws InputError if the settings are unsafe or the address is taken.
  RespServer(const RespSettings& settings, FeedService& feed);
  ~RespServer();
  RespServer(const RespServer&) = delete;
  RespServer& operator=(const RespServer&) = delete;

  /// Takes effect on open connections too. With none, nobody may publish.
  void change_publishers(std::vector<PublisherAccount> publishers);

  [[nodiscard]] std::uint16_t port() const;
  [[nodiscard]] RespCounters counters() const;

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace kestrel::resp
