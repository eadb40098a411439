// The files that hold a feed's secret keys. Reading throws InputError.
#pragma once

#include <filesystem>
#include <string>

#include "wire/keys.h"

namespace kestrel {

/// Kept offline. It is needed only to certify a new signing key.
struct RootKey {
  FeedId feed = 0;
  KeySeed seed{};
  std::uint32_t last_serial = 1;  ///< Of the newest signing key that it has certified.
};

SigningKey read_signing_key(const std::filesystem::path& file);
std::string signing_key_text(const SigningKey& key);

RootKey read_root_key(const std::filesystem::path& file);
std::string root_key_text(const RootKey& key);

}  // namespace kestrel
