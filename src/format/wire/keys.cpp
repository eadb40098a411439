#include "format/wire/keys.h"

// The 1.1.1 hash calls need no provider to be loaded, which saves a terminal memory.
#define OPENSSL_API_COMPAT 10101  // NOLINT(cppcoreguidelines-macro-usage)
#include <openssl/sha.h>
#include <sodium.h>

#include <algorithm>

namespace kestrel::wire {
namespace {

void start_sodium() {
  static const bool started = sodium_init() >= 0;
  if (!started) throw std::runtime_error("libsodium could not start");
}

Bytes certified_message(FeedId feed, const PublicKey& key, std::uint32_t serial) {
  Bytes message;
  Writer out(message);
  out.raw(as_bytes("kestrel key 1"));
  out.fixed(feed);
  out.fixed(serial);
  out.raw(key);
  return message;
}

}  // namespace

KeySeed random_seed() {
  start_sodium();
  KeySeed seed{};
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

PublicKey public_key_of(const KeySeed& seed) { return Signer(seed).public_key(); }

SigningKey certify(const KeySeed& root, FeedId feed, const KeySeed& seed, std::uint32_t serial) {
  return {seed, serial, Signer(root).sign(certified_message(feed, public_key_of(seed), serial))};
}

Digest digest_of(std::initializer_list<ByteView> pieces) {
  // OpenSSL uses the processor's SHA instructions, and libsodium does not.
  SHA256_CTX state;
  SHA256_Init(&state);
  for (const ByteView piece : pieces) SHA256_Update(&state, piece.data(), piece.size());
  Digest digest{};
  SHA256_Final(digest.data(), &state);
  return digest;
}

ShortDigest short_digest_of(ByteView bytes) {
  ShortDigest half{};
  std::copy_n(digest_of({bytes}).begin(), half.size(), half.begin());
  return half;
}

Signer::Signer(const KeySeed& seed) {
  start_sodium();
  crypto_sign_seed_keypair(public_key_.data(), secret_.data(), seed.data());
}

Signature Signer::sign(ByteView message) const {
  Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), secret_.data());
  return signature;
}

bool is_signed_by(const PublicKey& key, ByteView message, const Signature& signature) {
  start_sodium();
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
}

bool is_certified_by(const PublicKey& root, FeedId feed, const PublicKey& key, std::uint32_t serial,
                     const Signature& certificate) {
  return is_signed_by(root, certified_message(feed, key, serial), certificate);
}

}  // namespace kestrel::wire
