// Which publishers are past their silence deadline.
#pragma once

#include <map>
#include <mutex>

#include "server/pulse.h"
#include "server_config/server_config.h"

namespace kestrel::server {

/// Safe to call from any thread.
class PublisherWatch {
 public:
  PublisherWatch(const std::vector<PublisherConfig>& publishers, Instant now);

  /// Ignores a name that has no deadline.
  void heard_from(const std::string& name, Instant when);
  /// Takes in whom another server has heard from. `feed_time` is this server's, if it knows it.
  void take(const Pulse& pulse, std::optional<FeedTime> feed_time, Instant now);

  /// Notes when the latest version was made. If that was before this server started, a publisher that nobody
  /// has heard since has been silent from then.
  void last_version_at(Instant when);

  /// For the other servers.
  [[nodiscard]] std::map<std::string, Duration> ages(Instant now) const;
  /// One that was silent at the last version stays so until it is heard from.
  [[nodiscard]] std::vector<std::string> silent(const std::vector<std::string>& before, Instant now) const;

 private:
  struct Watched {
    Duration deadline{};
    std::optional<Instant> heard;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Watched> watched_;
  Instant unheard_since_;  ///< For those that have not been heard.
};

}  // namespace kestrel::server
