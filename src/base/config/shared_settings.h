// Settings that servers and terminals spell alike.
#pragma once

#include "base/config/settings_table.h"
#include "base/config/terminal_config.h"

namespace kestrel::config {

inline constexpr std::int64_t kSettingsFormat = 1;

inline std::uint32_t read_channel_step(const SettingsTable& table) {
  return table.integer("channel_step", 1, UINT16_MAX / kMaxChannels, kUsualChannelStep);
}

/// Passes over any other keys.
inline Line read_line_keys(const SettingsTable& table) {
  Line line{table.address("address"), table.text("interface", ""), table.texts("sources"),
            read_channel_step(table)};
  if (!line.sources.empty() && !is_multicast(line.address.host))
    table.refuse("sources", "only a multicast group can have them");
  return line;
}

inline Line read_line(const SettingsTable& table) {
  table.allow_only({"address", "interface", "sources", "channel_step"});
  return read_line_keys(table);
}

inline Duration read_link_delay(const SettingsTable& table) {
  return table.milliseconds("link_delay_ms", std::chrono::seconds(4), {});
}

inline std::size_t read_cache_bytes(const SettingsTable& table, std::string_view key, std::size_t fallback) {
  return table.integer(key, kLeastCacheBytes, std::int64_t{1} << 40, fallback);
}

}  // namespace kestrel::config
