#include "base/config/terminal_config.h"

#include <fmt/core.h>

#include <cstdlib>

#include "base/config/shared_settings.h"

namespace kestrel::config {
namespace {

std::filesystem::path default_state_folder(FeedId feed, const std::filesystem::path& file) {
  const auto variable = [](const char* name) {
    const char* value = secure_getenv(name);
    return std::filesystem::path(value == nullptr ? "" : value);
  };
  std::filesystem::path base = variable("XDG_STATE_HOME");
  if (!base.is_absolute()) base = variable("HOME") / ".local/state";
  if (!base.is_absolute()) base = std::filesystem::absolute(file).parent_path() / "state";
  return base / "kestrel" / feed_id_text(feed);
}

}  // namespace

TerminalConfig load_terminal_config(const std::filesystem::path& file) {
  const auto table = SettingsTable::load(file);
  table.require_format(kSettingsFormat);
  table.allow_only({"format", "feed_id", "root_key", "lines", "cache_bytes", "link_delay_ms",
                    "clock_bound_ms", "state_folder"});
  TerminalConfig config;
  config.feed = table.feed_id("feed_id");
  table.hex("root_key", config.root_key);
  for (const SettingsTable& line : table.tables("lines")) config.lines.push_back(read_line(line));
  if (config.lines.empty() || config.lines.size() > 2) {
    table.refuse("lines", fmt::format("wanted one or two [[lines]] sections, found {}", config.lines.size()));
  }
  config.cache_bytes = read_cache_bytes(table, "cache_bytes", config.cache_bytes);
  config.link_delay = read_link_delay(table);
  config.clock_bound = table.milliseconds("clock_bound_ms", std::chrono::seconds(60), config.clock_bound);
  config.state_folder = table.path("state_folder", default_state_folder(config.feed, file));
  return config;
}

}  // namespace kestrel::config
