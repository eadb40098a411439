#include "tools/upgrades/upgrade_steps.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/config/settings_table.h"
#include "base/config/terminal_config.h"
#include "terminal/valuation/layout_store.h"

namespace kestrel::upgrades {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUpgradedRelease = "0.6.0";

bool holds_layouts(const fs::path& folder) {
  std::error_code unlisted;
  return std::ranges::any_of(fs::recursive_directory_iterator(folder, unlisted),
                             [](const fs::path& file) { return file.extension() == ".toml"; });
}

Steps desk_steps(const fs::path& terminal_file) {
  const config::TerminalConfig terminal = config::load_terminal_config(terminal_file);
  Steps steps{"Wait until the feed's servers have been upgraded.",
              "Upgrade the command, the daemon and the libraries together, and restart what uses them."};
  // The packaged service's folder is closed to other users, so it may have some.
  if (holds_layouts(valuation::own_layout_folder()) || holds_layouts(terminal.state_folder / "layouts") ||
      is_symlink(fs::path("/var/lib/kestrel-terminal"))) {
    steps.emplace_back(
        "Confirm each portfolio once under a name, with `kestrel value --portfolio NAME` or on the page, and "
        "give "
        "that name in scripts.");
  }
  return steps;
}

Steps steps_for(const fs::path& path, const FeedSteps& feed_steps) {
  if (!is_directory(path))
    return config::SettingsTable::load(path).has("lines") ? desk_steps(path) : feed_steps(path);
  if (exists(path / "server.toml")) return feed_steps(path / "server.toml");
  for (const fs::path& bundle : fs::directory_iterator(path)) {
    if (std::error_code closed; exists(bundle / "server.toml", closed))
      return feed_steps(bundle / "server.toml");
  }
  if (exists(path / "terminal.toml")) return desk_steps(path / "terminal.toml");
  throw InputError(path.string() + " has no server.toml, bundle or terminal.toml");
}

}  // namespace

std::string upgrade_steps_text(const fs::path& path, const FeedSteps& feed_steps) {
  std::string text = fmt::format("To upgrade from {}:\n", kUpgradedRelease);
  for (int number = 0; const std::string& step : steps_for(path, feed_steps))
    text += fmt::format("{:2}. {}\n", ++number, step);
  return text + "No folder shows what your scripts and programs call, so read the changelog for those.\n";
}

}  // namespace kestrel::upgrades
