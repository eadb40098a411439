// The secret by which the servers of a feed without TLS files know each other.
#pragma once

#include "server/settings/server_config.h"

namespace kestrel::settings {

/// A bundle that has no such file shares only the signing key with the others, so the secret follows from
/// that. Throws InputError.
wire::KeySeed read_peer_key(const ServerConfig& config);
void write_peer_key(const std::filesystem::path& file, const wire::KeySeed& key);
/// Writes the file if it is needed and missing, so that the secret stays when the signing key changes.
void save_peer_key(const ServerConfig& config);

}  // namespace kestrel::settings
