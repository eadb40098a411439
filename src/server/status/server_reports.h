// Collects the servers' reports over their peer ports.
#pragma once

#include <map>
#include <mutex>

#include "server/peers/peer_threads.h"
#include "server/status/feed_health.h"

namespace kestrel::status {

/// Asks every server now, and gives their reports in the order of the list.
std::vector<Report> gather_reports(const settings::ServerConfig& config);
std::vector<Report> gather_reports(const settings::ServerConfig& config,
                                   const std::vector<settings::ServerAddress>& servers);
/// Likewise, but waits for distant or silent servers only if no nearer one broadcasts.
std::vector<Report> seek_broadcaster(const settings::ServerConfig& config);

/// Keeps the other servers' reports fresh, so that a hung one never delays this server's status port.
class PeerReports {
 public:
  /// `config` outlives it.
  explicit PeerReports(const settings::ServerConfig& config);

  /// Every server's, in the order of the list.
  [[nodiscard]] std::vector<Report> with(const Report& own) const;

 private:
  void keep_asking(const std::string& name, peers::PeerClient& peer, const std::stop_token& stop);

  const settings::ServerConfig& config_;
  mutable std::mutex mutex_;
  std::map<std::string, Report> latest_;
  peers::PeerThreads threads_;
};

}  // namespace kestrel::status
