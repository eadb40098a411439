#include "server/settings/shared_settings.h"

#include <fmt/format.h>

namespace kestrel::settings {

SharedSettings shared_settings_of(const ServerConfig& started, const AirConfig& latest) {
  const broadcast::AirSettings& air = latest.settings;
  using fmt::to_string;
  std::vector<std::string> servers;
  std::vector<std::string> sites;
  for (const ServerAddress& server : started.current_servers()) {
    servers.push_back(server.name);
    if (!server.site.empty()) sites.push_back(server.site);
  }
  std::vector<std::string> caps;
  for (const auto& [channel, cap] : air.channel_caps) caps.push_back(fmt::format("{}={}", channel, cap));
  std::vector<std::string> kinds;
  for (const auto& [channels, cache_bytes] : air.terminal_kinds)
    kinds.push_back(fmt::format("{}={}", fmt::join(channels, ","), cache_bytes));
  return {{"the order of [[servers]]", to_string(fmt::join(servers, ", "))},
          {"servers.site", sites.empty() ? "none" : to_string(fmt::join(sites, ","))},
          {"air.group", started.air.multicast ? started.air.multicast->address.to_string() : "none"},
          // Each site may reach a destination by an address of its own.
          {"the number of air.destinations", to_string(started.air.destinations.size())},
          {"the length of air.optional", to_string(latest.optional.size())},
          {"air.channel_step", to_string(started.air.line_of(kRestChannel).channel_step)},
          {"air.caps", caps.empty() ? "none" : to_string(fmt::join(caps, " "))},
          {"air.terminals", kinds.empty() ? "none" : to_string(fmt::join(kinds, " "))},
          {"the number of [[witnesses]]", to_string(started.witnesses.size())},
          {"air.terminals_on_group", to_string(started.air.terminals_on_group)},
          {"air.rate_bits_per_s", to_string(air.rate_bits_per_second)},
          {"air.max_packet_bytes", to_string(air.max_packet_bytes)},
          {"air.encapsulation_overhead", to_string(air.encapsulation_overhead)},
          {"air.terminal_cache_bytes", to_string(air.terminal_cache_bytes)},
          {"air.design_loss", to_string(air.design_loss)},
          {"air.design_burst_ms", to_string(air.design_burst / std::chrono::duration<double, std::milli>(1))},
          {"air.price_period_s", to_string(seconds(air.price_period))},
          {"air.history_share", air.history_share ? to_string(*air.history_share) : "none"},
          {"air.hot_records", to_string(air.hot_records)},
          {"air.hot_period_s", to_string(seconds(air.hot_period))},
          {"air.hot_share", to_string(air.hot_share)},
          {"air.repair_window_s", to_string(seconds(air.repair_window))},
          {"air.repair_share", to_string(air.repair_share)},
          {"air.first_repair_speed", to_string(air.first_repair_speed)},
          {"air.other_repair_speed", to_string(air.other_repair_speed)}};
}

SharedSettings rolling_settings_of(const ServerConfig& config) {
  SharedSettings settings = shared_settings_of(config, config.air);
  std::erase_if(settings, [](const auto& each) {
    return each.first != "servers.site" && !each.first.starts_with("the number of");
  });
  return settings;
}

}  // namespace kestrel::settings
