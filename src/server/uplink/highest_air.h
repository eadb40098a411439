// The highest key and lineage that a server has heard on the air, which terminals will have heard too.
#pragma once

#include <mutex>

#include "server/peers/air_rank.h"
#include "server/peers/folded_log.h"
#include "server/settings/server_config.h"

namespace kestrel::uplink {

/// What the server's data folder records. A missing or damaged file counts as nothing heard.
peers::AirRank read_highest_air(const settings::ServerConfig& config);

/// Safe to call from any thread.
class HighestAir {
 public:
  /// Both must outlive it.
  HighestAir(const settings::ServerConfig& config, peers::FoldedLog& warnings);

  [[nodiscard]] peers::AirRank get() const;
  /// Blocks for the disk if `heard` is higher than any before.
  void raise(peers::AirRank heard);
  /// Tries again, if the last write failed.
  void save();

 private:
  const settings::ServerConfig& config_;
  peers::FoldedLog& warnings_;

  mutable std::mutex mutex_;
  peers::AirRank highest_;

  std::mutex saving_;
  peers::AirRank saved_;
};

}  // namespace kestrel::uplink
