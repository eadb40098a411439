// Who may publish through this server: those in its settings, less the credentials that the feed has revoked.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "server/etcd_log/replicated_log.h"
#include "server/peers/heartbeat.h"
#include "server/resp/resp_settings.h"
#include "server/sequencer/controls.h"
#include "server/settings/server_config.h"

namespace kestrel::engine {

/// Safe to call from any thread.
class PublisherAccess {
 public:
  using Listener = std::function<void(std::vector<resp::PublisherAccount>)>;

  explicit PublisherAccess(const settings::ServerConfig& config);

  /// `listener` is given the accounts whenever they may have changed, unless the feed is open to anybody.
  /// It is open only until this server's settings or the committed roster name a publisher.
  void tell(Listener listener);
  /// Takes the publishers afresh. Adding a revoked credential to a running server's settings puts it back,
  /// once a majority list it.
  void reload(const settings::ServerConfig& config);
  void committed(const sequencer::PublisherRoster& roster);

  /// For the other servers.
  [[nodiscard]] sequencer::ListedCredentials listed() const;
  /// After a restore, each server's settings are judged once, when it is first heard. A credential that the
  /// roster lacks may have been revoked in the lost history, so it is new only if servers that have been
  /// judged list it too. If none of those is in touch, what `peers` last heard from them in this `log`
  /// counts. The broadcaster calls this before update().
  void hold_to_restore(sequencer::Controls& controls, std::span<const peers::Heartbeat> heartbeats,
                       const peers::Peers& peers, const etcd_log::LogHead& log) const;
  /// Makes the changes that the broadcaster is to commit.
  void update(sequencer::Controls& controls, std::span<const sequencer::ListedCredentials> heard) const;
  /// Those whose values may remain in the feed, though they can no longer change them.
  [[nodiscard]] std::set<std::string> removed() const;

 private:
  void take(const settings::ServerConfig& config);
  void list();
  void announce() const;

  FeedId feed_;
  std::vector<std::string> servers_;
  mutable std::mutex mutex_;
  std::map<sequencer::Fingerprint, resp::PublisherAccount> accounts_;
  bool open_ = true;
  std::map<sequencer::Fingerprint, std::uint64_t> put_back_;  ///< As in a Listing.
  std::set<sequencer::Fingerprint> added_;                    ///< By a reload, and not in the roster yet.
  sequencer::ListedCredentials listed_;
  std::vector<std::string> forgotten_;
  sequencer::PublisherRoster roster_;
  Listener listener_;
};

}  // namespace kestrel::engine
