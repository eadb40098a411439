#include "tools/cli/lineage_flags.h"

#include <fmt/format.h>

#include "tools/admin/create_feed.h"

namespace kestrel::cli {

std::vector<CLI::Option*> declare_word(CLI::App& app, admin::OperatorsWord& word) {
  CLI::Option* encrypted =
      app.add_flag("--encrypted", word.encrypted,
                   "Encrypt the air for good, so that only terminals with a seat can read it");
  return {app.add_option("--above-lineage", word.heard.lineage,
                         "A lineage that terminals have heard, if this machine's clock is behind it")
              ->check(CLI::Range(Lineage{0}, Lineage{1} << 62U)),
          app.add_option("--seats", word.seat_list, "The current list of seats, if the feed has any"),
          app.add_flag("--confirm-numbers", word.lists_used_numbers,
                       "You vouch that this list has every number that has had a seat"),
          app.add_flag("--confirm-channels", word.channels_unchanged,
                       "You vouch that no channel gets back keys that had left it"),
          app.add_option("--confirm-returns", word.confirmed_returns,
                         "Let this many seats that were cut off come back"),
          app.add_flag("--clear-air", word.clear_air, "You vouch that the feed has never been encrypted")
              ->excludes(encrypted),
          app.add_flag("--no-login", word.no_login, "You vouch that the feed has never had a publisher")};
}

void LineageFlags::declare(CLI::App& app) {
  app.add_option("--confirm-off", confirmed_off_,
                 "Servers that you vouch are switched off, and not merely cut off")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::Option* root = app.add_option(
      "--root", word_.root_file,
      "The feed's root.key, which records the current signing key. By default, the one beside the bundle");
  app.add_option("--key-serial", word_.heard.key_serial,
                 "The `last_serial` in root.key, if that file is kept elsewhere")
      ->check(CLI::Range(1U, UINT32_MAX))
      ->excludes(root);
  app.add_option_function<std::vector<std::string>>(
         "--publishers", [this](const std::vector<std::string>& names) { word_.publishers = names; },
         "Those whose credentials are still good, or NAME=FILE for a changed one. The rest are removed")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--deadlines", word_.deadlines,
                 "NAME=MILLISECONDS, occasional or default, for publishers whose deadline nothing knows")
      ->delimiter(',')
      ->allow_extra_args(false);
  declare_word(app, word_);
}

admin::OperatorsWord LineageFlags::word(const settings::ServerConfig& config,
                                        const std::filesystem::path& config_file) const {
  const std::filesystem::path beside = admin::root_key_beside(config_file);
  admin::OperatorsWord word = word_;
  if (word.heard.key_serial == 0 && word.root_file.empty() && exists(beside)) word.root_file = beside;
  const std::filesystem::path& file = word.root_file;
  if (file.empty()) return word;
  const settings::RootKey root = settings::read_root_key(file);
  if (root.feed != config.feed) throw InputError(file.string() + " is the root key of another feed");
  word.root = root;
  word.heard.key_serial = root.last_serial;
  return word;
}

}  // namespace kestrel::cli
