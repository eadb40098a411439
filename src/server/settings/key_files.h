// The files that hold a feed's secret keys. Reading throws InputError.
#pragma once

#include <filesystem>
#include <string>

#include "server/settings/server_config.h"

namespace kestrel::settings {

/// Kept offline. It certifies new signing keys, and tells a restore which one is current.
struct RootKey {
  FeedId feed = 0;
  wire::KeySeed seed{};
  std::uint32_t last_serial = 1;  ///< Of the newest signing key that it has certified.
  bool has_seats = false;         ///< A rebuild is then encrypted.
};

/// Refuses one that the feed's root has not certified, whose serial would retire the true key.
wire::SigningKey read_signing_key(const ServerConfig& server);
/// The same, unless the server has kept a key that this one overwrote, and this one is no later or cannot be
/// used, or the server has used another key under its serial.
wire::SigningKey read_best_signing_key(const ServerConfig& server);
/// The last that the server held while it was the feed's current one. Its serial is 0 if there is none.
wire::SigningKey read_spare_signing_key(const ServerConfig& server);
std::string signing_key_text(const wire::SigningKey& key);

RootKey read_root_key(const std::filesystem::path& file);
std::string root_key_text(const RootKey& key);

}  // namespace kestrel::settings
