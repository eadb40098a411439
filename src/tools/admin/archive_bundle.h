// All that an archive needs in order to record a feed. It has no key with which to sign, vote or publish.
#pragma once

#include "base/config/server_list.h"
#include "server/cluster/certificates.h"

namespace kestrel::admin {

struct ArchiveBundle {
  FeedId feed = 0;
  std::vector<config::ServerAddress> servers;  ///< Only their names, hosts and peer ports.
  cluster::PeerCertificates certificates;

  /// Throws InputError.
  static ArchiveBundle load(const std::filesystem::path& file);
  /// Gives the path of its archive.toml.
  [[nodiscard]] std::filesystem::path write(const std::filesystem::path& folder) const;
};

}  // namespace kestrel::admin
