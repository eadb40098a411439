// The highest key and lineage that a server has heard on the air, which terminals will have heard too.
#pragma once

#include <functional>
#include <mutex>

#include "server/peers/air_rank.h"
#include "server/peers/folded_log.h"
#include "server/settings/server_config.h"

namespace kestrel::uplink {

std::filesystem::path highest_air_file(const settings::ServerConfig& config);
/// Has a folder for what each restore discarded, with a current copy of that file.
std::filesystem::path discard_folder(const settings::ServerConfig& config);

/// What the server's data folder records. A missing or damaged file counts as nothing heard.
peers::AirRank read_highest_air(const settings::ServerConfig& config);
/// Says whether it could.
bool write_highest_air(const settings::ServerConfig& config, peers::AirRank highest,
                       peers::FoldedLog& warnings);

/// Safe to call from any thread.
class HighestAir {
 public:
  /// Says whether the rank is now on disk.
  using Write = std::function<bool(peers::AirRank)>;

  HighestAir(peers::AirRank saved, Write write) : write_(std::move(write)), highest_(saved), saved_(saved) {}

  [[nodiscard]] peers::AirRank get() const;
  /// Blocks for the disk if `heard` is higher than any before.
  void raise(peers::AirRank heard);
  /// Tries again, if the last write failed.
  void save();

  /// The last version that has been heard of since the start. These two do not use the disk.
  [[nodiscard]] Landmark last_version() const;
  void note_version(const Landmark& heard);

 private:
  Write write_;

  mutable std::mutex mutex_;
  peers::AirRank highest_;
  Landmark last_version_;

  std::mutex saving_;
  peers::AirRank saved_;
};

}  // namespace kestrel::uplink
