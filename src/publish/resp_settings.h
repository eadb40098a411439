// Where the front door listens, and who may write what.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace kestrel {

struct PublisherAccount {
  std::string name;
  std::string password_sha256;              ///< From hash_password.
  std::vector<std::string> keys = {"*"};    ///< Glob patterns of the keys that it may change.
  std::vector<std::string> fields = {"*"};  ///< Glob patterns of the fields that it may change.
};

struct RespSettings {
  std::string address = "127.0.0.1";      ///< Any address off loopback needs TLS and at least one publisher.
  std::uint16_t port = 6379;              ///< 0 takes a free one.
  std::filesystem::path tls_certificate;  ///< A PEM chain. Empty for plain TCP.
  std::filesystem::path tls_key;
  std::vector<PublisherAccount> publishers;  ///< With none, every connection may write everything.
  std::size_t max_connections = 1000;
};

/// SHA-256 in hex, as `sha256sum` prints it. Passwords are meant to be long and random.
std::string hash_password(std::string_view password);

/// Throws InputError for settings that are unsafe or contradict themselves. RespServer calls it too.
void check_settings(const RespSettings& settings);

}  // namespace kestrel
