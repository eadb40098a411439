// Where the RESP server listens, and who may write what.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/record/publisher_id.h"
#include "server/publishers/credential.h"

namespace kestrel::resp {

/// One credential of one publisher.
struct PublisherAccount {
  std::string name;
  publishers::CredentialHash credential{};
  std::vector<std::string> key_prefixes;  ///< Of the keys that it may change. Empty allows every key.
  std::vector<std::string> fields;        ///< Empty allows every field. Only then may it delist keys.
  bool may_list = true;                   ///< Whether it may list new keys.
  /// What each of its batches carries, as Batch::publisher_id, Batch::credential and Batch::rights.
  PublisherId id = kAnonymous;
  std::uint64_t fingerprint = 0;
  std::uint64_t rights_digest = 0;

  bool operator==(const PublisherAccount&) const = default;
};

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
