#include "tools/admin/settings_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <sstream>

#include "base/config/shared_settings.h"
#include "base/record/text.h"

namespace kestrel::admin {
namespace {

constexpr std::size_t kPortsBetweenServers = 10;

constexpr std::string_view kServersComment =
    R"(# The servers: 1, 3 or 5, in the same order on each. Publishers connect to `port`. The four ports after it
# are status_port (HTTP), peer_port, etcd_peer_port and supervisor_port, unless those are set.
# Give each a `site` if they are in several places. A write is then acknowledged once two sites hold it.
)";

constexpr std::string_view kAirSection = R"([air]
{route}
# The link's rate and largest packet. Both count IP and UDP headers.
rate_bits_per_s = {rate}
max_packet_bytes = {packet}
# What the link's framing adds to each packet, if the rate must cover that too. Often 0.02 to 0.1.
# encapsulation_overhead = 0.05
# The differentiated services code point of the air's packets.
# dscp = 46
# The least time from the sender to a listener.
link_delay_ms = {delay}
# The schedule counts on every terminal keeping this much.
terminal_cache_bytes = {cache}
# The link's usual packet loss, and the mean length of its bursts of loss. Parity is sized for these.
design_loss = {loss}
design_burst_ms = {burst}
# How often keys and prices air. A longer period gives the air to whole records.
price_period_s = {prices}
# The most of the air for old values. Without this it is 0.2 if the market fits the cache, and otherwise 0.1.
# history_share = 0.2
# The most records on the hot disk.
hot_records = {hot}
# With channels: the most that one may take of the link, and the kinds of terminal that the air is planned for.
{caps}
{kinds}

)";

constexpr std::string_view kMulticastRoute =
    R"(# The multicast group to send to. An empty interface leaves the choice to the routing table.
group = {0}
interface = {1}
ttl = 1
# From each channel's group to the next one's. With 256 the address's third byte counts up, and with 1 its last.
# channel_step = 256
# The servers' addresses on that interface, so that listeners join for these senders alone.
# sources = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
# Unicast copies, for relays.
# destinations = ["192.0.2.7:7701"]
# With those, say so if terminals hear the group too.
# terminals_on_group = true
# Publishing is refused while any destination fails, unless it is listed here.
# optional = ["192.0.2.7:7701"]
# A destination needs a relay that answers, or a witness behind it. Those listed here need neither,
# and writes are acknowledged even if the way to them silently drops everything.
# unwatched = ["192.0.2.7:7701"]
# Where servers listen, to prove that the air is heard. By default, the group.
# monitor = {{ address = {0}, interface = {1} }})";

constexpr std::string_view kUnicastRoute =
    R"(# The air goes as unicast to these relays or links. Set `group` to send multicast as well.
destinations = [{2}]
# Where servers listen, to prove that the air is heard.
monitor = {{ address = {0}, interface = {1} }})";

constexpr std::string_view kWitnessesComment =
    R"(# A witness is a terminal that the servers ask whether it can read, so that they notice what only terminals know.
# Off loopback, `kestrel create` wants one, or --no-witness. It copies the files into each bundle.
# [[witnesses]]
# name = "east"
# address = "east.example:7843"
# authority = "east.pem"
# token_file = "east.token"

)";

constexpr std::string_view kPublishersComment =
    R"(# [[publishers]] are read when the feed is created. From then on, `kestrel publisher` changes them.
# With none, anybody who can connect may publish. That is allowed on loopback alone.
# [[publishers]]
# name = "equities"
# credential = "a long random secret"
# key_prefixes = ["EQ:"]        # leave out to allow every key
# fields = ["bid", "ask"]       # leave out to allow every field
# may_list = false              # it may not list new keys
# silence_deadline_ms = 30000   # answers name the publisher once it has been silent this long
# occasional = true             # or it has no deadline
)";

constexpr std::string_view kTerminalSettings =
    R"(# What a terminal needs to hear this feed. Nothing here is secret.
format = {format}
feed_id = "{feed}"
root_key = "{root}"
{channels}
cache_bytes = {cache}
# The least time from the sender to this terminal.
link_delay_ms = {delay}
# How slow this machine's clock may be. It counts against the two cycles that an answer may be old.
# clock_bound_ms = 2000
# Where the version floor and the saved cache are kept. By default, under ~/.local/state/kestrel.
# state_folder = "/var/lib/kestrel-terminal"

# One line, or two that carry the same air. An empty interface leaves the choice to the routing table.
[[lines]]
address = {address}
interface = {interface}
{sources}{step})";

std::string toml_text(std::string_view text) {
  std::string quoted = "\"";
  for (const char letter : text) {
    const bool special =
        letter == '"' || letter == '\\' || std::iscntrl(static_cast<unsigned char>(letter)) != 0;
    quoted += special ? fmt::format("\\u{:04x}", int{letter}) : std::string(1, letter);
  }
  return quoted + '"';
}

bool is_header(const std::string& line) {
  static const std::regex kHeader(R"(^\s*\[)");
  return std::regex_search(line, kHeader);
}

std::string without_sections(const std::string& settings, const std::regex& header) {
  std::string text;
  std::istringstream lines(settings);
  bool in_section = false;
  for (std::string line; std::getline(lines, line);) {
    if (is_header(line)) in_section = std::regex_search(line, header);
    if (!in_section) text += line + '\n';
  }
  return text;
}

/// Leaves out the ports that follow the first as usual.
std::string server_section(const settings::ServerAddress& server) {
  std::string text = fmt::format("[[servers]]\nname = {}\nhost = {}\nport = {}\n", toml_text(server.name),
                                 toml_text(server.host), server.resp_port);
  int usual = server.resp_port;
  for (const auto& [key, port] : config::kServerPorts) {
    if (server.*port != usual++) text += fmt::format("{} = {}\n", key, server.*port);
  }
  if (!server.site.empty()) text += fmt::format("site = {}\n", toml_text(server.site));
  return text + "\n";
}

std::string servers_text(const FeedOptions& options) {
  std::vector<std::string> hosts = options.hosts;
  if (hosts.empty())
    hosts.assign(options.sites.empty() ? options.server_count : options.sites.size(), "127.0.0.1");
  const bool counted = options.server_count != FeedOptions().server_count;
  if (!options.sites.empty() && options.sites.size() != (counted ? options.server_count : hosts.size()))
    throw InputError("--sites must name a site for each server, as in A,A,B,B,C");
  std::string text(kServersComment);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    text += fmt::format("[[servers]]\nname = \"s{}\"\nhost = {}\nport = {}\n", index + 1,
                        toml_text(hosts[index]), options.port + index * kPortsBetweenServers);
    if (!options.sites.empty()) text += fmt::format("site = {}\n", toml_text(options.sites[index]));
    text += "\n";
  }
  return text;
}

std::string toml_list(std::vector<std::string> values) {
  std::ranges::transform(values, values.begin(), toml_text);
  return fmt::format("[{}]", fmt::join(values, ", "));
}

std::string caps_text(const broadcast::AirSettings& air) {
  if (air.channel_caps.empty()) return R"(# caps = [{ channel = "options", rate_bits_per_s = 20000000 }])";
  std::string text = "caps = [\n";
  for (const auto& [channel, cap] : air.channel_caps)
    text += fmt::format("  {{ channel = {}, rate_bits_per_s = {} }},\n", toml_text(channel), cap);
  return text + "]";
}

std::string kinds_text(const broadcast::AirSettings& air) {
  if (air.terminal_kinds.empty())
    return R"(# terminals = [{ channels = ["shares", "options"], cache_bytes = 64000000 }])";
  std::string text = "terminals = [\n";
  for (const auto& [channels, cache_bytes] : air.terminal_kinds)
    text += fmt::format("  {{ channels = {}, cache_bytes = {} }},\n", toml_list(channels), cache_bytes);
  return text + "]";
}

std::string air_text(const FeedOptions& options, bool on_loopback) {
  std::vector<std::string> destinations;
  std::ranges::transform(options.destinations, std::back_inserter(destinations), toml_text);
  const std::string route = fmt::format(
      fmt::runtime(destinations.empty() ? kMulticastRoute : kUnicastRoute), toml_text(options.group),
      toml_text(options.interface.value_or(on_loopback ? "lo" : "")), fmt::join(destinations, ", "));
  const broadcast::AirSettings& air = options.air;
  return fmt::format(kAirSection, fmt::arg("route", route), fmt::arg("rate", air.rate_bits_per_second),
                     fmt::arg("packet", air.max_packet_bytes), fmt::arg("delay", options.link_delay_ms),
                     fmt::arg("cache", air.terminal_cache_bytes), fmt::arg("loss", air.design_loss),
                     fmt::arg("burst", air.design_burst / std::chrono::milliseconds(1)),
                     fmt::arg("prices", seconds(air.price_period)), fmt::arg("hot", air.hot_records),
                     fmt::arg("caps", caps_text(air)), fmt::arg("kinds", kinds_text(air)));
}

std::string first_publishers_text(std::vector<std::string> names, bool on_loopback) {
  if (names.empty() && !on_loopback) names.emplace_back("publisher");
  std::string text(kPublishersComment);
  for (const std::string& name : names) {
    text += fmt::format("\n[[publishers]]\nname = {}\ncredential = \"{}\"\n", toml_text(name),
                        random_credential());
  }
  return text;
}

std::string list_setting(std::string_view name, std::vector<std::string> values) {
  std::ranges::transform(values, values.begin(), toml_text);
  return fmt::format("{} = [{}]", name, fmt::join(values, ", "));
}

std::vector<std::string> scope_settings(const publishers::Rights& rights) {
  std::vector<std::string> limits;
  if (!rights.key_prefixes.empty()) limits.push_back(list_setting("key_prefixes", rights.key_prefixes));
  if (!rights.fields.empty()) limits.push_back(list_setting("fields", rights.fields));
  return limits;
}

std::string conduct_text(const publishers::Conduct& conduct) {
  std::string text = conduct.streams ? "streams = true\n" : "";
  if (conduct.written)
    text += fmt::format("written = {{{}}}\n", fmt::join(scope_settings(*conduct.written), ", "));
  return text;
}

std::string section_text(PublisherId id, const publishers::PublisherTable& table) {
  // A new member must be written here too, or a rebuild from a file would lose it.
  const auto& [name, credentials, rights, silence_deadline, occasional, heirs] = table.rows.at(id);
  std::vector<std::string> hashes;
  for (const publishers::CredentialHash& hash : credentials) hashes.push_back(to_hex(as_text(hash)));
  std::string text = fmt::format("\n[[publishers]]\nname = {}\n", toml_text(name));
  text += fmt::format("id = \"{:016x}\"\n{}\n", id, list_setting("credential_hashes", hashes));
  for (const std::string& limit : scope_settings(rights)) text += limit + '\n';
  if (!rights.may_list) text += "may_list = false\n";
  if (occasional) text += "occasional = true\n";
  if (silence_deadline)
    text += fmt::format("silence_deadline_ms = {}\n", *silence_deadline / std::chrono::milliseconds(1));
  std::vector<std::string> heirs_names;
  for (const PublisherId heir : heirs) {
    if (table.rows.contains(heir)) heirs_names.push_back(table.rows.at(heir).name);
  }
  if (!heirs_names.empty()) text += list_setting("heirs", heirs_names) + '\n';
  return text;
}

}  // namespace

std::string random_credential() { return to_hex(as_text(wire::random_seed())); }

std::string server_list_text(const config::ServerList& list) {
  std::string text = fmt::format(
      "# The log has the servers. These are for finding it: see `kestrel server list`.\nservers_revision = "
      "{}\n\n",
      list.revision);
  for (const settings::ServerAddress& server : list.servers) text += server_section(server);
  return text;
}

std::string shared_part_with(const std::string& server_settings, const config::ServerList& list) {
  static const std::regex kOwnSection(R"(^\s*(\[\[\s*servers\s*\]\]|\[\s*tls\s*\]))");
  static const std::regex kOwnLine(
      R"(^(\xEF\xBB\xBF)?\s*(#|$|(format|name|listen_host|feed_id|root_key|data_folder|signing_key_file|peer_key_file|)"
      R"(popularity_file|servers_revision|tls)\s*[.=]))");
  std::string text;
  std::istringstream lines(without_sections(server_settings, kOwnSection));
  bool in_heading = true;
  for (std::string line; std::getline(lines, line);) {
    if (in_heading && is_header(line)) {
      in_heading = false;
      text += server_list_text(list);
    }
    if (!in_heading || !std::regex_search(line, kOwnLine)) text += line + '\n';
  }
  return text;
}

std::string without_publishers(const std::string& feed_settings) {
  static const std::regex kPublishersHeader(R"(^\s*(\[\[\s*publishers\s*\]\]|\[\s*revoked\s*\]))");
  std::string text = without_sections(feed_settings, kPublishersHeader);
  if (const std::size_t at = text.find(kPublishersComment); at != std::string::npos)
    text.replace(at, kPublishersComment.size(),
                 "# The log has the publishers: see `kestrel publisher list`.\n");
  return text;
}

std::string witnesses_text(const std::vector<settings::Witness>& witnesses) {
  std::string text;
  for (const settings::Witness& witness : witnesses) {
    text += fmt::format("\n[[witnesses]]\nname = {}\naddress = {}\n", toml_text(witness.name),
                        toml_text(witness.address.to_string()));
    if (witness.authority) text += fmt::format("authority = {}\n", toml_text(witness.authority->string()));
    if (witness.token_file) text += fmt::format("token_file = {}\n", toml_text(witness.token_file->string()));
    if (witness.behind) text += fmt::format("behind = {}\n", toml_text(witness.behind->to_string()));
  }
  return text;
}

std::string publishers_text(const publishers::PublisherTable& table, const publishers::Silence& silence) {
  std::string text;
  for (const auto& [id, publisher] : table.rows)
    text += section_text(id, table) + conduct_text(silence.conduct_of(id));
  std::vector<std::string> revoked;
  for (const publishers::Fingerprint credential : table.revoked)
    revoked.push_back(fmt::format("{:016x}", credential));
  if (!revoked.empty()) text += fmt::format("\n[revoked]\n{}\n", list_setting("credentials", revoked));
  return text;
}

std::string feed_settings_text(const FeedOptions& options) {
  const bool on_loopback = std::ranges::all_of(options.hosts, config::is_loopback);
  return servers_text(options) + air_text(options, on_loopback) + std::string(kWitnessesComment) +
         first_publishers_text(options.publishers, on_loopback);
}

std::string server_heading_text(const settings::ServerConfig& config, const std::string& more) {
  std::string text = fmt::format(
      "# One server of a feed. Relative paths are taken from this file's folder.\n"
      "format = {}\nname = \"{}\"\nfeed_id = \"{}\"\nroot_key = \"{}\"\n"
      "data_folder = \"data\"\nsigning_key_file = \"signing.key\"\n",
      config::kSettingsFormat, config.name, config::feed_id_text(config.feed),
      to_hex(as_text(config.root_key)));
  if (config.popularity_file)
    text += fmt::format("popularity_file = {}\n", toml_text(config.popularity_file->string()));
  if (config.tls) {
    text += fmt::format("tls.authority = {}\ntls.certificate = {}\ntls.key = {}\n",
                        toml_text(config.tls->authority.string()),
                        toml_text(config.tls->certificate.string()), toml_text(config.tls->key.string()));
  }
  return text + more + "\n# The rest is the same on every server.\n\n";
}

std::string listen_host_text(const settings::ServerConfig& config) {
  return config.listen_host == config.self().host ? ""
                                                  : "listen_host = " + toml_text(config.listen_host) + "\n";
}

std::string feed_channels_text(const ChannelTable& channels) {
  return "feed_channels = " + toml_list(channels.names) + "\n";
}

std::string terminal_settings_text(const settings::ServerConfig& config, const ChannelTable& channels) {
  const config::Line line = config.air.line_of(kRestChannel);
  std::string choice;
  if (!channels.names.empty()) {
    choice = feed_channels_text(channels) +
             "\n# The channels that this terminal hears. Without this it hears all, and any that the feed "
             "gains.\n# " +
             "channels = " + toml_list({channels.names.back()}) + "\n";
  }
  std::vector<std::string> sources;
  std::ranges::transform(line.sources, std::back_inserter(sources), toml_text);
  return fmt::format(
      kTerminalSettings, fmt::arg("channels", choice),
      fmt::arg("step", line.channel_step == config::kUsualChannelStep
                           ? ""
                           : fmt::format("channel_step = {}\n", line.channel_step)),
      fmt::arg("sources", sources.empty() ? "" : fmt::format("sources = [{}]\n", fmt::join(sources, ", "))),
      fmt::arg("format", config::kSettingsFormat), fmt::arg("feed", config::feed_id_text(config.feed)),
      fmt::arg("root", to_hex(as_text(config.root_key))),
      fmt::arg("cache", config.air.settings.terminal_cache_bytes),
      fmt::arg("delay", std::chrono::duration<double, std::milli>(config.air.link_delay).count()),
      fmt::arg("address", toml_text(line.address.to_string())),
      fmt::arg("interface", toml_text(line.interface == "lo" || config.on_loopback() ? line.interface : "")));
}

}  // namespace kestrel::admin
