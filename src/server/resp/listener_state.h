// What all the connections of one RESP server share.
#pragma once

#include <algorithm>
#include <atomic>

#include "server/resp/accept_queue.h"
#include "server/resp/accounts.h"
#include "server/resp/delay_meter.h"
#include "server/resp/feed_service.h"
#include "server/resp/resp_settings.h"
#include "server/resp/scanner.h"

namespace kestrel::resp {

struct ListenerState {
  FeedService& feed;
  Accounts accounts;
  /// Tells the operator what a publisher cannot. Called from any thread, and perhaps very often.
  std::function<void(const std::string&)> warn = [](const std::string& /*message*/) {};
  std::size_t max_buffered_bytes = kMaxBufferedBytes;
  FeedId feed_id = 0;
  std::shared_ptr<Scanner> scanner = std::make_shared<Scanner>();
  AcceptQueue accept_queue;

  std::atomic<std::uint64_t> connections = 0;
  std::atomic<std::uint64_t> accepted_connections = 0;
  std::atomic<std::uint64_t> refused_connections = 0;
  std::atomic<std::uint64_t> buffered_bytes = 0;
  std::atomic<std::uint64_t> waiting_bytes = 0;        ///< The load of the commands that await the feed.
  std::atomic<std::uint64_t> waiting_connections = 0;  ///< Those that have such commands.
  std::atomic<std::uint64_t> commands = 0;
  std::atomic<std::uint64_t> error_replies = 0;
  std::atomic<std::uint64_t> failed_logins = 0;
  DelayMeter write_waits;  ///< From a write's arrival at this machine, for as long as it has no reply.
  DelayMeter holdups;  ///< For as long as a connection that writes has input which there is no room to read.

  [[nodiscard]] bool short_of_memory() const { return buffered_bytes > max_buffered_bytes; }

  /// How much one connection may have waiting. Together they must not overrun the feed's own queue, which
  /// would refuse what could simply have been read later.
  [[nodiscard]] std::size_t window() const {
    if (waiting_bytes < kPipelineBytes) return kPipelineBytes;
    return std::max(kAssuredBytes, kPipelineBytes / 4 / std::max<std::uint64_t>(waiting_connections, 1));
  }
};

}  // namespace kestrel::resp
