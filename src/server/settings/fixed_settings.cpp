#include "server/settings/fixed_settings.h"

#include <fmt/format.h>

#include "base/os/file.h"

namespace kestrel::settings {
namespace {

std::string spelled(const config::Line& line) {
  return fmt::format("{} {} {} {}", line.address.to_string(), line.channel_step, line.interface,
                     fmt::join(line.sources, " "));
}

std::string with_contents(const std::filesystem::path& file) {
  return file.string() + (exists(file) ? "\n" + std::string(as_text(os::read_file(file))) : "");
}

}  // namespace

FixedSettings fixed_settings_of(const ServerConfig& config) {
  const AirConfig& air = config.air;
  FixedSettings settings{
      {"name", config.name},
      {"listen_host", config.listen_host},
      {"root_key", std::string(as_text(config.root_key))},
      {"data_folder", config.data_folder},
      {"peer_key_file", with_contents(config.peer_key_file)},
      {"checkpoint_interval_s", std::to_string(config.checkpoint_interval.count())},
      {"round_trip_ms", std::to_string(config.round_trip.count())},
      {"air.group", air.multicast ? air.multicast->address.to_string() : ""},
      {"air.interface", air.multicast ? air.multicast->interface : ""},
      {"air.channel_step", std::to_string(air.line_of(kRestChannel).channel_step)},
      {"air.ttl", std::to_string(air.ttl)},
      {"air.dscp", std::to_string(air.dscp)},
      {"air.destinations", ""},
      {"air.unwatched", ""},
      {"air.relays", ""},
      {"air.terminals_on_group", fmt::to_string(air.terminals_on_group)},
      {"air.uplink", std::to_string(static_cast<int>(air.uplink))},
      {"witnesses", ""},
      {"air.monitor", spelled(air.monitor)},
      {"air.link_delay_ms", std::to_string(air.link_delay.count())},
      {"tls.authority", config.tls ? with_contents(config.tls->authority) : ""},
      {"tls.certificate", config.tls ? with_contents(config.tls->certificate) : ""},
      {"tls.key", config.tls ? with_contents(config.tls->key) : ""},
  };
  for (const config::HostPort& relay : air.destinations)
    settings["air.destinations"] += relay.to_string() + " ";
  for (const config::HostPort& address : air.unwatched)
    settings["air.unwatched"] += address.to_string() + " ";
  for (const RelayChannels& relay : air.relays)
    settings["air.relays"] += fmt::format("{} {} ", relay.address.to_string(), relay.channels.bits());
  for (const Witness& it : config.witnesses) {
    settings["witnesses"] += fmt::format(
        "{} {} {} {} {}\n", it.name, it.address.to_string(), it.behind ? it.behind->to_string() : "",
        it.authority ? with_contents(*it.authority) : "", it.token_file ? with_contents(*it.token_file) : "");
  }
  if (config.servers_revision > 0) return settings;  // The log has the servers.
  for (const ServerAddress& it : config.servers) {
    settings["servers"] += fmt::format("{} {} {} {} {} {} {} {}\n", it.name, it.site, it.host, it.resp_port,
                                       it.status_port, it.peer_port, it.etcd_peer_port, it.supervisor_port);
  }
  return settings;
}

std::vector<std::string> changed_settings(const FixedSettings& before, const FixedSettings& after) {
  std::vector<std::string> names;
  for (const auto& [name, value] : before) {
    if (after.contains(name) && after.at(name) != value) names.push_back(name);
  }
  return names;
}

}  // namespace kestrel::settings
