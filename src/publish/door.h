// What all the connections of one front door share.
#pragma once

#include <atomic>

#include "publish/feed_service.h"
#include "publish/resp_settings.h"
#include "publish/scanner.h"

namespace kestrel {

struct Door {
  FeedService& feed;
  std::vector<PublisherAccount> accounts;
  std::size_t max_buffered_bytes = kMaxBufferedBytes;
  std::shared_ptr<Scanner> scanner = std::make_shared<Scanner>();

  std::atomic<std::uint64_t> connections = 0;
  std::atomic<std::uint64_t> accepted_connections = 0;
  std::atomic<std::uint64_t> refused_connections = 0;
  std::atomic<std::uint64_t> buffered_bytes = 0;
  std::atomic<std::uint64_t> commands = 0;
  std::atomic<std::uint64_t> error_replies = 0;
  std::atomic<std::uint64_t> failed_logins = 0;

  [[nodiscard]] bool short_of_memory() const { return buffered_bytes > max_buffered_bytes; }
};

}  // namespace kestrel
