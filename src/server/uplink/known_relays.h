// Keeps on disk how many further relays each relay is known to feed.
#pragma once

#include <filesystem>

#include "server/failover/reach.h"
#include "server/peers/folded_log.h"

namespace kestrel::uplink {

class KnownRelays {
 public:
  explicit KnownRelays(const std::filesystem::path& data_folder);

  /// Safe to call from any thread.
  [[nodiscard]] const failover::Reach& at_start() const { return at_start_; }
  /// For one thread, which may wait for the disk. Relays that are not named keep what was known of them.
  void save(const failover::Reach& latest, peers::FoldedLog& warnings);

 private:
  std::filesystem::path file_;
  const failover::Reach at_start_;
  failover::Reach saved_ = at_start_;
};

}  // namespace kestrel::uplink
