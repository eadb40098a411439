#include "server/settings/server_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <sstream>

#include "base/config/shared_settings.h"
#include "base/os/udp_sender.h"
#include "base/record/limits.h"
#include "base/record/text.h"
#include "server/broadcast/loss_limit.h"
#include "server/settings/names.h"

namespace kestrel::settings {
namespace {

constexpr std::int64_t kLeastRate = 64'000;
constexpr std::int64_t kMostRate = 10'000'000'000;

std::string read_host(const config::SettingsTable& table) {
  std::string host = table.text("host");
  if (!config::is_plain_host(host)) {
    table.refuse("host",
                 fmt::format("wanted this server's own IPv4 address or host name, found \"{}\"", host));
  }
  return host;
}

/// The ports follow `port` in order, unless each is named.
void read_ports(const config::SettingsTable& table, ServerAddress& server, std::set<std::string>& taken) {
  const auto& ports = config::kServerPorts;
  std::int64_t following = table.integer("port", 1, UINT16_MAX - ports.size());
  for (const auto& [key, port] : ports) {
    server.*port = static_cast<std::uint16_t>(table.integer(key, 1, UINT16_MAX, following++));
    const std::string address = config::HostPort{server.host, server.*port}.to_string();
    if (!taken.insert(address).second) {
      table.refuse(key, fmt::format("{} is used twice. A server takes {} ports, counted from `port`", address,
                                    ports.size()));
    }
  }
}

std::vector<ServerAddress> read_servers(const config::SettingsTable& root, bool changed) {
  std::vector<ServerAddress> servers;
  std::set<std::string> names;
  std::set<std::string> addresses;
  for (const config::SettingsTable& table : root.tables("servers")) {
    table.allow_only(
        {"name", "site", "host", "port", "status_port", "peer_port", "etcd_peer_port", "supervisor_port"});
    servers.push_back({read_name(table, "name", names), read_host(table)});
    read_ports(table, servers.back(), addresses);
    if (std::set<std::string> any; table.has("site")) servers.back().site = read_name(table, "site", any);
    if (servers.back().site.empty() != servers.front().site.empty())
      table.refuse("site", "wanted a site for every server or for none");
  }
  // Four bear no more failures than three, so a feed has them only between two changes.
  if (servers.size() != 1 && servers.size() != 3 && servers.size() != 5 &&
      !(changed && servers.size() == 4)) {
    root.refuse("servers", fmt::format("wanted 1, 3 or 5 [[servers]] sections, found {}", servers.size()));
  }
  return servers;
}

std::size_t bytes_in_a_second(const broadcast::AirSettings& air) {
  return static_cast<std::size_t>(static_cast<double>(air.rate_bits_per_second) / 8 /
                                  (1 + air.encapsulation_overhead));
}

/// For new feeds alone: the file of a feed that is running must go on opening.
void require_packets_within_rate(const config::SettingsTable& table, const broadcast::AirSettings& air) {
  if (table.integer("max_packet_bytes", 0, kMaxPacketBytes, 0) <=
      static_cast<std::int64_t>(bytes_in_a_second(air)))
    return;
  table.refuse("max_packet_bytes", fmt::format("one such packet is more than a second of air at {} bit/s. "
                                               "Set it to {} or less, or raise rate_bits_per_s",
                                               air.rate_bits_per_second, air.max_packet_bytes));
}

void read_channel_settings(const config::SettingsTable& table, broadcast::AirSettings& air) {
  for (const config::SettingsTable& cap : table.tables("caps")) {
    cap.allow_only({"channel", "rate_bits_per_s"});
    if (!air.channel_caps.emplace(cap.text("channel"), cap.integer("rate_bits_per_s", kLeastRate, kMostRate))
             .second)
      cap.refuse("channel", "that channel has a cap already");
  }
  for (const config::SettingsTable& kind : table.tables("terminals")) {
    kind.allow_only({"channels", "cache_bytes"});
    air.terminal_kinds.push_back(
        {kind.texts("channels"), config::read_cache_bytes(kind, "cache_bytes", air.terminal_cache_bytes)});
  }
}

broadcast::AirSettings read_air_settings(const config::SettingsTable& table) {
  broadcast::AirSettings air;
  air.rate_bits_per_second =
      table.integer("rate_bits_per_s", kLeastRate, kMostRate, air.rate_bits_per_second);
  air.max_packet_bytes =
      table.integer("max_packet_bytes", kMinPacketBytes, kMaxPacketBytes, air.max_packet_bytes);
  air.encapsulation_overhead = table.real("encapsulation_overhead", 0, 0.25, air.encapsulation_overhead);
  air.fit_packets_to_rate();
  air.terminal_cache_bytes =
      config::read_cache_bytes(table, "terminal_cache_bytes", air.terminal_cache_bytes);
  air.design_loss = table.real("design_loss", 0, 0.3, air.design_loss);
  if (const double most = broadcast::bearable_loss(air); most < air.design_loss) {
    table.refuse("design_loss",
                 fmt::format("wanted at most {} at {} bit/s, found {}. Its parity would fill the "
                             "air, so lower it or raise rate_bits_per_s",
                             most, air.rate_bits_per_second, air.design_loss));
  }
  air.design_burst =
      from_seconds(table.real("design_burst_ms", 0, 500, seconds(air.design_burst) * 1000) / 1000);
  if (table.has("history_share")) air.history_share = table.real("history_share", 0, 0.5, 0);
  air.hot_records = table.integer("hot_records", 0, 1'000'000, air.hot_records);
  const auto span = [&](std::string_view name, double least, double most, Duration usual) {
    return from_seconds(table.real(name, least, most, seconds(usual)));
  };
  air.price_period = span("price_period_s", 1, 600, air.price_period);
  air.hot_period = span("hot_period_s", 1, 600, air.hot_period);
  air.hot_share = table.real("hot_share", 0.001, 0.25, air.hot_share);
  air.repair_window = span("repair_window_s", 1, seconds(kLongestRepairWindow), air.repair_window);
  air.repair_share = table.real("repair_share", 0.01, 0.5, air.repair_share);
  air.first_repair_speed = table.real("first_repair_speed", 0.1, 20, air.first_repair_speed);
  air.other_repair_speed = table.real("other_repair_speed", 0.1, 20, air.other_repair_speed);
  read_channel_settings(table, air);
  return air;
}

Uplink read_uplink(const config::SettingsTable& table) {
  const std::string name = table.text("uplink", "probing");
  if (name == "silent") return Uplink::kSilent;
  if (name == "none") return Uplink::kNone;
  if (name != "probing") table.refuse("uplink", R"(wanted "probing", "silent" or "none")");
  return Uplink::kProbing;
}

RelayChannels read_relay(const config::SettingsTable& table, std::span<const config::HostPort> destinations) {
  table.allow_only({"address", "channels"});
  RelayChannels relay{table.address("address")};
  if (std::ranges::count(destinations, relay.address) == 0)
    table.refuse("address", "wanted one of the air's `destinations`, found " + relay.address.to_string());
  std::istringstream numbers(table.text("channels") + ",");
  for (std::string number; std::getline(numbers, number, ',');) {
    const auto is_it = [&](ChannelIndex channel) { return std::to_string(channel) == number; };
    const auto all = std::views::iota(ChannelIndex{0}, ChannelIndex{kMaxChannels});
    const auto channel = std::ranges::find_if(all, is_it);
    if (channel == all.end())
      table.refuse("channels", R"(wanted the numbers of the relay's --channels, such as "0,2")");
    relay.channels.add(*channel);
  }
  return relay;
}

AirConfig read_air(const config::SettingsTable& table) {
  table.allow_only({"group", "interface", "sources", "ttl", "dscp", "encapsulation_overhead", "destinations",
                    "terminals_on_group", "uplink", "monitor", "link_delay_ms", "rate_bits_per_s",
                    "max_packet_bytes", "terminal_cache_bytes", "design_loss", "design_burst_ms",
                    "price_period_s", "history_share", "hot_records", "hot_period_s", "hot_share",
                    "repair_window_s", "repair_share", "first_repair_speed", "other_repair_speed",
                    "channel_step", "caps", "terminals", "unwatched", "optional", "relays",
                    // The settings files of 0.2.0 may have these two, which have no effect.
                    "first_read_weight", "warm_up_s"});
  AirConfig air;
  air.settings = read_air_settings(table);
  if (table.has("group")) {
    air.multicast = config::Line{table.address("group"), table.text("interface", "lo"),
                                 table.texts("sources"), config::read_channel_step(table)};
  } else if (table.has("channel_step")) {
    table.refuse("channel_step", "it belongs to a `group`. A `monitor` has its own");
  } else if (table.has("sources")) {
    table.refuse("sources", "they belong to a `group`. A `monitor` has its own");
  }
  if (air.multicast && !config::is_multicast(air.multicast->address.host)) {
    table.refuse("group", fmt::format("wanted a multicast address, found {}. Unicast goes in `destinations`",
                                      air.multicast->address.host));
  }
  air.ttl = static_cast<int>(table.integer("ttl", 0, 255, air.ttl));
  air.dscp = static_cast<int>(table.integer("dscp", 0, os::kHighestDscp, air.dscp));
  air.destinations = table.addresses("destinations");
  air.unwatched = table.addresses("unwatched");
  for (const config::HostPort& address : air.unwatched) {
    if (std::ranges::count(air.destinations, address) == 0)
      table.refuse("unwatched", "wanted some of the air's `destinations`, found " + address.to_string());
  }
  for (const config::SettingsTable& relay : table.tables("relays"))
    air.relays.push_back(read_relay(relay, air.destinations));
  air.optional = table.addresses("optional");
  for (const config::HostPort& address : air.optional) {
    if (std::ranges::count(air.destinations, address) == 0 &&
        !(air.multicast && air.multicast->address == address))
      table.refuse("optional",
                   "wanted some of the air's `destinations` or its `group`, found " + address.to_string());
  }
  air.link_delay = config::read_link_delay(table);
  if (!air.multicast && air.destinations.empty()) {
    table.refuse("group", "the air goes nowhere. Set a multicast `group`, unicast `destinations`, or both");
  }
  if (!air.multicast && !table.has("monitor")) {
    table.refuse("monitor", "is missing. Without a `group`, it must say where servers can hear the air");
  }
  air.monitor = table.has("monitor") ? config::read_line(table.table("monitor")) : *air.multicast;
  // A group that exists for the sake of the monitors must not vouch for the relays.
  const bool has_other_purpose = air.destinations.empty() || !air.multicast ||
                                 air.monitor.address != air.multicast->address ||
                                 air.monitor.interface != air.multicast->interface;
  air.uplink = read_uplink(table);
  air.terminals_on_group = table.flag("terminals_on_group", has_other_purpose);
  if (!air.terminals_on_group && air.destinations.empty())
    table.refuse("terminals_on_group",
                 "is false, and there are no `destinations`, so no terminal would hear");
  return air;
}

std::vector<Witness> read_witnesses(const config::SettingsTable& root, const AirConfig& air) {
  constexpr std::size_t kMostWitnesses = 64;
  std::vector<Witness> witnesses;
  std::set<std::string> names;
  for (const config::SettingsTable& table : root.tables("witnesses")) {
    table.allow_only({"name", "address", "authority", "token_file", "behind"});
    Witness witness{read_name(table, "name", names), table.address("address")};
    const bool is_far = !config::is_loopback(witness.address.host);
    if (is_far || table.has("authority")) witness.authority = table.path("authority");
    if (is_far || table.has("token_file")) witness.token_file = table.path("token_file");
    if (table.has("behind")) witness.behind = table.address("behind");
    if (witness.behind && std::ranges::count(air.destinations, *witness.behind) == 0)
      table.refuse("behind", "wanted one of the air's `destinations`");
    witnesses.push_back(std::move(witness));
  }
  if (witnesses.size() > kMostWitnesses)
    root.refuse("witnesses", fmt::format("wanted {} at most", kMostWitnesses));
  return witnesses;
}

TlsFiles read_tls(const config::SettingsTable& table) {
  table.allow_only({"authority", "certificate", "key"});
  return {table.path("authority"), table.path("certificate"), table.path("key")};
}

void require_credentials(const config::SettingsTable& root, const ServerConfig& config) {
  if (config.on_loopback() || !config.publishers.sections.empty()) return;
  root.refuse(
      "publishers",
      "servers off loopback need a [[publishers]] section with a name and a credential. To rebuild a feed, "
      "add what `kestrel publisher list --toml` prints");
}

ServerConfig read_shared_settings(const config::SettingsTable& root) {
  ServerConfig config;
  if (root.has("checkpoint_interval_s")) {
    config.checkpoint_interval = std::chrono::seconds(root.integer("checkpoint_interval_s", 1, 3600));
  }
  config.round_trip = std::chrono::milliseconds(root.integer("round_trip_ms", 0, 1000, 0));
  config.servers_revision = root.integer("servers_revision", 0, INT32_MAX, 0);
  config.servers = read_servers(root, config.servers_revision > 0);
  config.air = read_air(root.table("air"));
  config.publishers = read_listed_publishers(root);
  return config;
}

ServerConfig read_server_config(const config::SettingsTable& root) {
  root.require_format(config::kSettingsFormat);
  root.allow_only({"format", "name", "listen_host", "feed_id", "root_key", "data_folder", "signing_key_file",
                   "peer_key_file", "popularity_file", "checkpoint_interval_s", "round_trip_ms", "servers",
                   "servers_revision", "air", "publishers", "forgotten_publishers", "witnesses", "tls"});
  ServerConfig config = read_shared_settings(root);
  config.name = root.text("name");
  config.feed = root.feed_id("feed_id");
  root.hex("root_key", config.root_key);
  config.data_folder = root.path("data_folder", "data");
  config.signing_key_file = root.path("signing_key_file", "signing.key");
  config.peer_key_file = root.path("peer_key_file", "peer.key");
  if (root.has("popularity_file")) config.popularity_file = root.path("popularity_file");
  config.witnesses = read_witnesses(root, config.air);
  if (root.has("tls")) config.tls = read_tls(root.table("tls"));
  if (std::ranges::count(config.servers, config.name, &ServerAddress::name) == 0) {
    root.refuse("name", fmt::format("wanted the name of one of the [[servers]], found \"{}\"", config.name));
  }
  config.listen_host = root.text("listen_host", config.self().host);
  if (!config.on_loopback() && !config.tls)
    root.refuse("tls", "is missing. Servers off loopback must use TLS");
  return config;
}

}  // namespace

const ServerAddress& ServerConfig::self() const {
  return *std::ranges::find(servers, name, &ServerAddress::name);
}

bool ServerConfig::on_loopback() const {
  return config::is_loopback(listen_host) &&
         std::ranges::all_of(servers, config::is_loopback, &ServerAddress::host);
}

config::ServerList ServerConfig::list() const {
  return directory ? directory->get() : config::ServerList{servers_revision, servers};
}

config::ServerList ServerConfig::committed_list() const {
  return only_site_left ? config::read_server_list(server_list_file()) : list();
}

void ServerConfig::follow_stored_list() {
  config::ServerList stored = config::read_server_list(server_list_file());
  if (stored.revision == 0 || stored.revision < servers_revision) return;
  displaced = !stored.holds(self());
  if (displaced) return;
  servers_revision = stored.revision;
  servers = std::move(stored.servers);
}

ServerConfig load_server_config(const std::filesystem::path& file) {
  ServerConfig config = read_server_config(config::SettingsTable::load(file));
  config.follow_stored_list();
  return config;
}

ServerConfig parse_server_config(std::string_view text, const std::filesystem::path& file) {
  return read_server_config(config::SettingsTable::parse(text, file));
}

ServerConfig parse_feed_settings(std::string_view text, const std::filesystem::path& file) {
  const auto root = config::SettingsTable::parse(text, file);
  root.allow_only({"checkpoint_interval_s", "round_trip_ms", "servers", "servers_revision", "air",
                   "publishers", "forgotten_publishers", "revoked", "witnesses"});
  ServerConfig config = read_shared_settings(root);
  config.witnesses = read_witnesses(root, config.air);
  config.listen_host = config.servers.front().host;
  require_packets_within_rate(root.table("air"), config.air.settings);
  require_credentials(root, config);
  return config;
}

void check_room_for_channels(const broadcast::AirSettings& air, const ChannelTable& table) {
  if (air.rate_bits_per_second >= table.count() * kLeastRate) return;
  throw InputError(fmt::format("{} channels need a link of at least {} bit/s, and this one has {}",
                               table.count(), table.count() * kLeastRate, air.rate_bits_per_second));
}

std::optional<std::string> unknown_channel(const broadcast::AirSettings& air, const ChannelTable& table) {
  std::set<std::string> names;
  for (const auto& [name, cap] : air.channel_caps) names.insert(name);
  for (const broadcast::TerminalKind& kind : air.terminal_kinds)
    names.insert(kind.channels.begin(), kind.channels.end());
  const auto unknown =
      std::ranges::find_if(names, [&](const std::string& name) { return !table.find(name); });
  return unknown != names.end() ? std::optional(*unknown) : std::nullopt;
}

void check_channel_names(const broadcast::AirSettings& air, const ChannelTable& table) {
  if (const std::optional<std::string> name = unknown_channel(air, table)) {
    throw InputError(fmt::format("the settings name the channel {}, but the feed's are {}", in_quotes(*name),
                                 table.names_of(table.all())));
  }
}

}  // namespace kestrel::settings
