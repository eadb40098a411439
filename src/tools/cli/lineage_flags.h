// The options that `kestrel restore` and `kestrel recover` share: what the world may know, and a disk not.
#pragma once

#include <CLI/CLI.hpp>

#include "server/checkpoint/checkpoint.h"
#include "server/peers/air_rank.h"
#include "server/settings/key_files.h"
#include "server/settings/server_config.h"

namespace kestrel::cli {

class LineageFlags {
 public:
  void declare(CLI::App& app);

  [[nodiscard]] const std::vector<std::string>& confirmed_off() const { return confirmed_off_; }

  /// Nothing if that file is kept elsewhere. Throws as `heard` does.
  [[nodiscard]] std::optional<settings::RootKey> root_key(const settings::ServerConfig& config,
                                                          const std::filesystem::path& config_file) const;
  /// The key's serial is zero if nothing tells it. `config_file` is where `config` came from.
  /// Throws InputError for another feed's root key.
  [[nodiscard]] peers::AirRank heard(const settings::ServerConfig& config,
                                     const std::filesystem::path& config_file) const;

  /// Revokes, in `state`, every credential but those of the publishers that the operator has named. Gives
  /// lines that say who is left and who is not. Throws InputError if they had to be named.
  std::string settle_credentials(const settings::ServerConfig& config, checkpoint::Checkpoint& state) const;

  /// For the commands that may lose changes.
  void declare_seats(CLI::App& app);
  [[nodiscard]] const std::filesystem::path& seat_list() const { return seat_list_; }

 private:
  std::filesystem::path seat_list_;
  std::optional<std::vector<std::string>> publishers_;
  std::filesystem::path root_file_;
  peers::AirRank heard_;
  std::vector<std::string> confirmed_off_;
};

}  // namespace kestrel::cli
