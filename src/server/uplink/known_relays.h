// Keeps on disk how many further relays each relay is known to feed. A relay keeps nothing itself.
#pragma once

#include <filesystem>
#include <map>

#include "format/wire/relay_answer.h"
#include "server/peers/folded_log.h"

namespace kestrel::uplink {

class KnownRelays {
 public:
  using ByAddress = std::multimap<std::string, wire::FurtherRelays>;

  explicit KnownRelays(const std::filesystem::path& data_folder);

  /// Safe to call from any thread.
  [[nodiscard]] const ByAddress& at_start() const { return at_start_; }
  /// For one thread, which may wait for the disk. Relays that are not named keep what was known of them.
  void save(const ByAddress& latest, peers::FoldedLog& warnings);

 private:
  std::filesystem::path file_;
  const ByAddress at_start_;
  ByAddress saved_ = at_start_;
};

}  // namespace kestrel::uplink
