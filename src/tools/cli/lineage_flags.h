// The options that `kestrel restore` and `kestrel recover` share: what terminals have heard, and a disk may
// not.
#pragma once

#include <CLI/CLI.hpp>

#include "server/peers/air_rank.h"
#include "server/settings/server_config.h"

namespace kestrel::cli {

class LineageFlags {
 public:
  void declare(CLI::App& app);

  /// The key's serial is zero if nothing tells it. `config_file` is where `config` came from.
  /// Throws InputError for another feed's root key.
  [[nodiscard]] peers::AirRank heard(const settings::ServerConfig& config,
                                     const std::filesystem::path& config_file) const;

 private:
  std::filesystem::path root_file_;
  peers::AirRank heard_;
};

}  // namespace kestrel::cli
