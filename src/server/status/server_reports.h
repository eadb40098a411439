// Collects the servers' reports over their peer ports.
#pragma once

#include <mutex>
#include <thread>

#include "server/settings/server_config.h"
#include "server/status/feed_health.h"

namespace kestrel::status {

/// Asks every server now, and gives their reports in the order of the settings.
std::vector<Report> gather_reports(const settings::ServerConfig& config);

/// Keeps the other servers' reports fresh, so that a hung one never delays this server's status port.
class PeerReports {
 public:
  /// `config` outlives it.
  explicit PeerReports(const settings::ServerConfig& config);
  ~PeerReports();

  /// Every server's, in the order of the settings.
  [[nodiscard]] std::vector<Report> with(const Report& own) const;

 private:
  const settings::ServerConfig& config_;
  mutable std::mutex mutex_;
  std::vector<Report> latest_;
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel::status
