// The gateway's paths for the files that have come over the air.
#pragma once

#include <atomic>

#include "base/http/http_message.h"
#include "base/os/clock.h"
#include "terminal/inbox/file_receiver.h"

namespace kestrel::http {

class FileRoutes {
 public:
  /// The receiver outlives it. The installer must know where the daemon's own user saves layouts.
  FileRoutes(inbox::FileReceiver& receiver, std::filesystem::path own_layouts)
      : receiver_(receiver), own_layouts_(std::move(own_layouts)) {}

  static bool serves(const HttpRequest& request);
  /// May be called from many threads.
  Reply handle(const HttpRequest& request);

 private:
  [[nodiscard]] Reply list() const;
  Reply content(const std::string& name);

  inbox::FileReceiver& receiver_;
  std::filesystem::path own_layouts_;
  FeedTime started_ = os::wall_now();
  std::atomic<std::uint64_t> sending_bytes_ = 0;
};

}  // namespace kestrel::http
