// Where the RESP server listens, and who may write what.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "server/publishers/access.h"

namespace kestrel::resp {

using publishers::PublisherAccount;

struct RespSettings {
  std::string address = "127.0.0.1";      ///< Any address off loopback needs TLS and a list of publishers.
  std::uint16_t port = 6379;              ///< 0 takes a free one.
  FeedId feed = 0;                        ///< Credentials are hashed with it.
  std::filesystem::path tls_certificate;  ///< A PEM chain. Empty for plain TCP.
  std::filesystem::path tls_key;
  std::optional<std::vector<PublisherAccount>>
      publishers;  ///< Without a list, every connection may write everything.
  std::size_t max_connections = 512;
  /// Takes failed logins and the like, from any thread.
  std::function<void(const std::string&)> warn = [](const std::string& /*message*/) {};
};

}  // namespace kestrel::resp
