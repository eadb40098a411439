#include "server/publishers/credential.h"

#include <openssl/sha.h>

namespace kestrel::publishers {
namespace {

CredentialHash sha256_of(ByteView bytes) {
  CredentialHash hash{};
  SHA256(bytes.data(), bytes.size(), hash.data());
  return hash;
}

}  // namespace

CredentialHash hash_of(FeedId feed, std::string_view credential) {
  Bytes salted;
  Writer out(salted);
  out.fixed(feed);
  out.text(credential);
  return sha256_of(salted);
}

Fingerprint fingerprint_of(const CredentialHash& hash) { return Reader(hash).fixed<Fingerprint>(); }

std::uint64_t short_digest(ByteView bytes) { return fingerprint_of(sha256_of(bytes)); }

}  // namespace kestrel::publishers
