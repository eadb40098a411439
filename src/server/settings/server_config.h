// A server's settings, from the server.toml in its bundle.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "base/config/address.h"
#include "base/config/server_list.h"
#include "base/record/channel_table.h"
#include "format/wire/keys.h"
#include "server/broadcast/air_settings.h"
#include "server/settings/listed_publishers.h"

namespace kestrel::settings {

using config::ServerAddress;

enum class Uplink : std::uint8_t {
  kProbing,
  kSilent,  ///< It sends only while its server is the broadcaster.
  kNone,
};

/// While it does not answer, a relay is needed for these channels alone.
struct RelayChannels {
  config::HostPort address;
  ChannelSet channels;
};

struct AirConfig {
  broadcast::AirSettings settings;        ///< `popular_keys` is left for the server to read from its file.
  std::optional<config::Line> multicast;  ///< The group to send to.
  int ttl = 1;                            ///< For multicast.
  int dscp = 0;
  std::vector<config::HostPort> destinations;  ///< Unicast copies, for relays.
  std::vector<config::HostPort> unwatched;     ///< Those of them that count as working without evidence.
  std::vector<config::HostPort> optional;      ///< Those, or the group, without which publishing goes on.
  std::vector<RelayChannels> relays;           ///< Any other is taken to carry them all.
  bool terminals_on_group = true;              ///< Otherwise only the monitors hear `multicast`.
  config::Line monitor;   ///< Where this server listens to the air. By default, `multicast`.
  Duration link_delay{};  ///< The least time from the sender to a monitor.
  Uplink uplink = Uplink::kProbing;

  /// Where terminals hear a channel, as far as these settings say.
  [[nodiscard]] config::Line line_of(ChannelIndex channel) const {
    return config::channel_line(multicast.value_or(monitor), channel);
  }
};

/// PEM files. The certificate names this server's host, and serves for both ends of a connection.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

/// A terminal's daemon, which the servers ask whether it can read.
struct Witness {
  std::string name;
  config::HostPort address;
  std::optional<std::filesystem::path> authority;  ///< These two are present unless it is on loopback.
  std::optional<std::filesystem::path> token_file;
  std::optional<config::HostPort> behind;  ///< One of the air's destinations.
};

struct ServerConfig {
  std::string name;         ///< One of `servers`.
  std::string listen_host;  ///< Its own host, unless the machine knows itself by another address.
  FeedId feed = 0;
  wire::PublicKey root_key{};
  std::filesystem::path data_folder;
  std::filesystem::path signing_key_file;
  std::filesystem::path peer_key_file;  ///< Used only without `tls`.
  std::optional<std::filesystem::path> popularity_file;
  Duration checkpoint_interval = std::chrono::minutes(1);  ///< Sooner when publishers write a great deal.
  Duration round_trip{};               ///< The longest between any two servers, present or planned.
  std::vector<ServerAddress> servers;  ///< In the same order on every server, as of its start.
  std::uint64_t servers_revision = 0;
  bool displaced = false;  ///< Its data folder has a later list, which has no such server at this address.
  std::shared_ptr<config::ServerDirectory> directory;  ///< Only a running server has one.
  bool only_site_left = false;  ///< `kestrel survive` has cut `servers` down to this site. No file says so.
  AirConfig air;
  ListedPublishers publishers;
  std::vector<Witness> witnesses;
  std::optional<TlsFiles> tls;  ///< Always present if any server is off loopback.

  [[nodiscard]] const ServerAddress& self() const;
  [[nodiscard]] bool on_loopback() const;
  /// These two follow the changes that a running server has heard of.
  [[nodiscard]] config::ServerList list() const;
  [[nodiscard]] std::vector<ServerAddress> current_servers() const { return list().servers; }
  /// The same as list(), but with the site that `kestrel survive` has left out.
  [[nodiscard]] config::ServerList committed_list() const;
  /// Takes the list in the data folder, unless its own is later.
  void follow_stored_list();

  [[nodiscard]] std::filesystem::path checkpoint_folder() const { return data_folder / "checkpoints"; }
  [[nodiscard]] std::filesystem::path spare_key_file() const { return signing_key_file.string() + ".spare"; }
  [[nodiscard]] std::filesystem::path kept_key_file() const { return data_folder / "kept-signing.key"; }
  [[nodiscard]] std::filesystem::path server_list_file() const { return data_folder / "servers"; }
  [[nodiscard]] std::filesystem::path certificates_file() const { return data_folder / "certificates"; }
  [[nodiscard]] std::filesystem::path log_folder() const { return data_folder / "log"; }
};

/// Relative paths in the file are taken from its folder, and come back absolute. Throws InputError.
ServerConfig load_server_config(const std::filesystem::path& file);
/// The same for a file that is yet to be written.
ServerConfig parse_server_config(std::string_view text, const std::filesystem::path& file);
/// Reads what all of a feed's servers share: `servers`, `air` and `publishers`. `file` is for messages.
ServerConfig parse_feed_settings(std::string_view text, const std::filesystem::path& file);

/// These throw InputError. The first is for a link too slow to sign so many channels.
void check_room_for_channels(const broadcast::AirSettings& air, const ChannelTable& table);
/// For a new feed alone, since a running one's settings may name a channel that is yet to be added.
void check_channel_names(const broadcast::AirSettings& air, const ChannelTable& table);
/// One such name, if there is any.
std::optional<std::string> unknown_channel(const broadcast::AirSettings& air, const ChannelTable& table);

}  // namespace kestrel::settings
