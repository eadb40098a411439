// How the servers know each other: by certificates, or in a feed without TLS files by a secret.
#pragma once

#include "server/settings/server_config.h"

namespace kestrel::settings {

/// The usual names.
TlsFiles tls_files_in(const std::filesystem::path& folder);
/// The folder, beside the certificate that publishers see, for the one that only servers see.
std::filesystem::path servers_tls_folder(const TlsFiles& files);
/// Those in that folder. A bundle of 0.6.0 or earlier has none, and shows everybody the same certificate.
TlsFiles among_servers(const TlsFiles& files);

/// A bundle that has no such file shares only the signing key with the others, so the secret follows from
/// that. Throws InputError.
wire::KeySeed read_peer_key(const ServerConfig& config);
void write_peer_key(const std::filesystem::path& file, const wire::KeySeed& key);
/// Writes the file if it is needed and missing, so that the secret stays when the signing key changes.
void save_peer_key(const ServerConfig& config);

}  // namespace kestrel::settings
