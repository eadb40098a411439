// Who may publish through this server: those in its settings, less the credentials that the feed has revoked.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "publish/resp_settings.h"
#include "server/publisher_roster.h"
#include "server_config/server_config.h"

namespace kestrel::server {

/// Safe to call from any thread.
class PublisherAccess {
 public:
  using Listener = std::function<void(std::vector<PublisherAccount>)>;

  explicit PublisherAccess(const ServerConfig& config);

  /// `listener` is given the accounts whenever they may have changed, unless the feed is open to anybody.
  void tell(Listener listener);
  /// Takes the publishers afresh. Adding a revoked credential to a running server's settings puts it back.
  void reload(const ServerConfig& config);
  void committed(const PublisherRoster& roster);

  /// For the other servers.
  [[nodiscard]] ListedCredentials listed() const;
  /// Makes the changes that the broadcaster is to commit.
  void update(PublisherRoster& roster, std::span<const ListedCredentials> heard) const;
  /// Those whose values may remain in the feed, though they can no longer change them.
  [[nodiscard]] std::set<std::string> removed() const;

 private:
  void take(const ServerConfig& config);
  void announce() const;

  FeedId feed_;
  std::size_t servers_;
  mutable std::mutex mutex_;
  std::map<Fingerprint, PublisherAccount> accounts_;
  bool open_ = true;  ///< Its settings have named no publisher since it started.
  std::set<Fingerprint> put_back_;
  std::vector<std::string> forgotten_;
  PublisherRoster roster_;
  Listener listener_;
};

}  // namespace kestrel::server
