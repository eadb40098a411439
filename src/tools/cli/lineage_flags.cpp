#include "tools/cli/lineage_flags.h"

#include <fmt/format.h>

#include "tools/admin/restored_credentials.h"

namespace kestrel::cli {

void LineageFlags::declare(CLI::App& app) {
  app.add_option("--confirm-off", confirmed_off_,
                 "Servers that you vouch are switched off, and not merely cut off")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::Option* root = app.add_option(
      "--root", root_file_,
      "The feed's root.key, which records the current signing key. By default, the one beside the bundle");
  app.add_option("--key-serial", heard_.key_serial,
                 "The `last_serial` in root.key, if that file is kept elsewhere")
      ->check(CLI::Range(1U, UINT32_MAX))
      ->excludes(root);
  app.add_option("--above-lineage", heard_.lineage,
                 "A lineage that terminals have heard, if this machine's clock is behind it")
      ->check(CLI::Range(Lineage{0}, Lineage{1} << 62U));
  app.add_option_function<std::vector<std::string>>(
         "--publishers", [this](const std::vector<std::string>& names) { publishers_ = names; },
         "Those whose credentials are still good, or NAME=FILE for a changed one. The rest are removed")
      ->delimiter(',')
      ->allow_extra_args(false);
}

void LineageFlags::declare_seats(CLI::App& app) {
  app.add_option("--seats", seat_list_, "The current list of seats, if the feed has any");
}

std::string LineageFlags::settle_credentials(const settings::ServerConfig& config,
                                             checkpoint::Checkpoint& state) const {
  const admin::SettledPublishers settled = admin::settle_credentials(config, state, publishers_);
  const auto line = [](std::string_view fate, const std::vector<std::string>& those) {
    if (those.empty()) return std::string();
    return fmt::format("These publishers' credentials {}: {}\n", fate, fmt::join(those, ", "));
  };
  return line("stay good", settled.good) + line("are revoked, so they need new ones", settled.revoked);
}

std::optional<settings::RootKey> LineageFlags::root_key(const settings::ServerConfig& config,
                                                        const std::filesystem::path& config_file) const {
  if (heard_.key_serial != 0) return std::nullopt;
  const std::filesystem::path beside = canonical(config_file).parent_path().parent_path() / "root.key";
  if (root_file_.empty() && !exists(beside)) return std::nullopt;
  const std::filesystem::path file = root_file_.empty() ? beside : root_file_;
  settings::RootKey root = settings::read_root_key(file);
  if (root.feed != config.feed) throw InputError(file.string() + " is the root key of another feed");
  return root;
}

peers::AirRank LineageFlags::heard(const settings::ServerConfig& config,
                                   const std::filesystem::path& config_file) const {
  const std::optional<settings::RootKey> root = root_key(config, config_file);
  return root ? peers::AirRank{root->last_serial, heard_.lineage} : heard_;
}

}  // namespace kestrel::cli
