// The options of the commands that begin a new history: what the world may know, and a disk not.
#pragma once

#include <CLI/CLI.hpp>

#include "tools/admin/authority.h"

namespace kestrel::cli {

/// Those that a rebuild takes too. Gives all but --encrypted, which also suits a new feed.
std::vector<CLI::Option*> declare_word(CLI::App& app, admin::OperatorsWord& word);

class LineageFlags {
 public:
  void declare(CLI::App& app);

  [[nodiscard]] const std::vector<std::string>& confirmed_off() const { return confirmed_off_; }

  /// `config_file` is where `config` came from. Throws InputError for another feed's root key.
  [[nodiscard]] admin::OperatorsWord word(const settings::ServerConfig& config,
                                          const std::filesystem::path& config_file) const;

 private:
  admin::OperatorsWord word_;
  std::vector<std::string> confirmed_off_;
};

}  // namespace kestrel::cli
