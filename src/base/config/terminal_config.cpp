#include "base/config/terminal_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "base/config/shared_settings.h"
#include "base/record/channel_table.h"
#include "base/record/text.h"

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

/// By number.
std::vector<std::string> read_channel_names(const SettingsTable& table) {
  std::vector<std::string> names = table.texts("feed_channels");
  if (names.empty()) names.emplace_back(kRestChannelName);
  if (names.size() > kMaxChannels)
    table.refuse("feed_channels",
                 fmt::format("wanted at most {} names, found {}", kMaxChannels, names.size()));
  return names;
}

std::optional<ChannelSet> read_chosen_channels(const SettingsTable& table,
                                               const std::vector<std::string>& names) {
  if (!table.has("channels")) return std::nullopt;
  ChannelSet chosen;
  for (const std::string& name : table.texts("channels")) {
    const auto found = std::ranges::find(names, name);
    if (found == names.end()) {
      table.refuse("channels", fmt::format("wanted names from feed_channels ({}), found {}. If the feed has "
                                           "gained that channel, ask its operator for a new terminal file",
                                           fmt::join(names, ", "), in_quotes(name)));
    }
    chosen.add(found - names.begin());
  }
  if (chosen.empty()) table.refuse("channels", "wanted at least one name. Leave the setting out for all");
  return chosen;
}

void read_lines_and_channels(const SettingsTable& table, TerminalConfig& config) {
  config.channel_names = read_channel_names(table);
  const std::vector<std::string>& names = config.channel_names;
  ChannelSet carried;
  for (const SettingsTable& line : table.tables("lines")) {
    line.allow_only({"address", "interface", "sources", "channel_step", "channels"});
    config.lines.push_back(
        {read_line_keys(line), read_chosen_channels(line, names).value_or(ChannelSet::every())});
    carried |= config.lines.back().channels;
  }
  if (config.lines.empty()) table.refuse("lines", "wanted one or two [[lines]] sections, found 0");
  const std::optional<ChannelSet> chosen = read_chosen_channels(table, names);
  config.channels = chosen.value_or(carried & ChannelSet::first(names.size()));
  config.hears_all = !chosen && carried == ChannelSet::every();
  for (const ChannelIndex channel : config.channels) {
    const auto count = std::ranges::count_if(
        config.lines, [&](const TerminalLine& line) { return line.channels.has(channel); });
    if (count == 1 || count == 2) continue;
    table.refuse("lines", fmt::format("wanted one or two [[lines]] sections, found {}{}", count,
                                      names.size() > 1 ? " that carry the channel " + names[channel] : ""));
  }
}

}  // namespace

TerminalConfig load_terminal_config(const std::filesystem::path& file) {
  const auto table = SettingsTable::load(file);
  table.require_format(kSettingsFormat);
  table.allow_only({"format", "feed_id", "root_key", "lines", "cache_bytes", "keep", "link_delay_ms",
                    "clock_bound_ms", "state_folder", "feed_channels", "channels", "seat"});
  TerminalConfig config;
  config.feed = table.feed_id("feed_id");
  table.hex("root_key", config.root_key);
  read_lines_and_channels(table, config);
  config.cache_bytes = read_cache_bytes(table, "cache_bytes", config.cache_bytes);
  config.keep = table.texts("keep");
  config.link_delay = read_link_delay(table);
  config.clock_bound = table.milliseconds("clock_bound_ms", std::chrono::seconds(60), config.clock_bound);
  config.state_folder = table.path("state_folder", default_state_folder(config.feed, file));
  config.names_state_folder = table.has("state_folder");
  const std::filesystem::path seat_file = table.path("seat", std::string(kSeatFileName));
  if (table.has("seat") || exists(seat_file)) config.seat_file = seat_file;
  return config;
}

Bytes TerminalConfig::read_seat() const {
  if (seat_file.empty()) return {};
  const auto table = SettingsTable::load(seat_file);
  table.require_format(kSettingsFormat);
  table.allow_only({"format", "feed_id", "keys"});
  if (table.feed_id("feed_id") != feed)
    table.refuse("feed_id", "it is a seat of another feed than " + feed_id_text(feed));
  Bytes keys(std::max<std::size_t>(table.text("keys").size() / 2, 1));
  table.hex("keys", keys);
  return keys;
}

std::string seat_file_text(FeedId feed, std::uint32_t seat, ByteView keys) {
  return fmt::format(
      "# The secret keys of seat {}. Put this file beside terminal.toml.\nformat = {}\nfeed_id = "
      "\"{}\"\nkeys = \"{}\"\n",
      seat, kSettingsFormat, feed_id_text(feed), to_hex(as_text(keys)));
}

}  // namespace kestrel::config
