// What stands for a credential in the log and in backups, which hold no secret.
#pragma once

#include <array>

#include "base/record/bytes.h"

namespace kestrel::publishers {

using CredentialHash = std::array<std::uint8_t, 32>;
CredentialHash hash_of(FeedId feed, std::string_view credential);

/// The start of a hash. It names a credential, and admits nobody.
using Fingerprint = std::uint64_t;
Fingerprint fingerprint_of(const CredentialHash& hash);

/// The start of their SHA-256.
std::uint64_t short_digest(ByteView bytes);

}  // namespace kestrel::publishers
