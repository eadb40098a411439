// The commented settings files that `kestrel create` writes.
#pragma once

#include "server/settings/server_config.h"

namespace kestrel::admin {

/// The commonest choices, from which a whole settings file follows.
struct FeedOptions {
  std::size_t server_count = 3;
  std::vector<std::string> hosts;  ///< One for each server. None puts them all on loopback.
  std::vector<std::string> sites;  ///< One for each server, or none.
  std::uint16_t port = 7400;
  std::string group = "239.255.77.1:7700";
  std::optional<std::string> interface;   ///< By default loopback, unless the servers are off it.
  std::vector<std::string> destinations;  ///< With any, the air goes to these and not to the group.
  broadcast::AirSettings air{.design_burst = broadcast::kUsualBurst};
  double link_delay_ms = 0;
  std::vector<std::string> publishers;  ///< Each gets a random credential.
};

/// What all of a feed's servers share.
std::string feed_settings_text(const FeedOptions& options);
/// A server's own settings, to be followed by the feed's.
std::string server_heading_text(const settings::ServerConfig& config, const std::string& more = "");
/// Empty if it listens at the host that the list of servers gives it.
std::string listen_host_text(const settings::ServerConfig& config);
/// `servers_revision` and the [[servers]].
std::string server_list_text(const config::ServerList& list);
/// What a server's settings share with the others', with that list in place of its own.
std::string shared_part_with(const std::string& server_settings, const config::ServerList& list);
/// Leaves out the [[publishers]] and [revoked], which the feed's first checkpoint holds.
std::string without_publishers(const std::string& feed_settings);
/// The sections that give a rebuilt feed the same publishers. They hold no secret.
std::string publishers_text(const publishers::PublisherTable& table, const publishers::Silence& silence);
std::string witnesses_text(const std::vector<settings::Witness>& witnesses);
std::string random_credential();
std::string terminal_settings_text(const settings::ServerConfig& config, const ChannelTable& channels);
/// The line of a terminal's file that names the feed's channels.
std::string feed_channels_text(const ChannelTable& channels);

}  // namespace kestrel::admin
