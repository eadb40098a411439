// The highest key and lineage that a server has heard on the air, which terminals will have heard too.
#pragma once

#include <mutex>

#include "server/air_rank.h"
#include "server/folded_log.h"
#include "server_config/server_config.h"

namespace kestrel::server {

/// What the server's data folder records. A missing or damaged file counts as nothing heard.
AirRank read_highest_air(const ServerConfig& config);

/// Safe to call from any thread.
class HighestAir {
 public:
  /// Both must outlive it.
  HighestAir(const ServerConfig& config, FoldedLog& warnings);

  [[nodiscard]] AirRank get() const;
  /// Blocks for the disk if `heard` is higher than any before.
  void raise(AirRank heard);
  /// Tries again, if the last write failed.
  void save();

 private:
  const ServerConfig& config_;
  FoldedLog& warnings_;

  mutable std::mutex mutex_;
  AirRank highest_;

  std::mutex saving_;
  AirRank saved_;
};

}  // namespace kestrel::server
