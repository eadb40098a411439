// The gateway's paths for the files that have come over the air.
#pragma once

#include <atomic>

#include "base/http/http_message.h"
#include "base/os/clock.h"
#include "terminal/inbox/file_receiver.h"

namespace kestrel::http {

class FileRoutes {
 public:
  /// The receiver outlives it.
  explicit FileRoutes(const inbox::FileReceiver& receiver) : receiver_(receiver) {}

  static bool serves(const HttpRequest& request);
  /// May be called from many threads.
  Reply handle(const HttpRequest& request);

 private:
  [[nodiscard]] Reply list() const;
  Reply content(const std::string& name);

  const inbox::FileReceiver& receiver_;
  FeedTime started_ = os::wall_now();
  std::atomic<std::uint64_t> sending_bytes_ = 0;
};

}  // namespace kestrel::http
