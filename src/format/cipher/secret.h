// The secrets of an encrypted feed, and the two primitives that use them: keyed BLAKE2b and AES-128-CTR.
#pragma once

#include <array>
#include <memory>

#include "base/record/bytes.h"

struct evp_cipher_ctx_st;

namespace kestrel::cipher {

using Secret = std::array<std::uint8_t, 16>;
/// Stands on air for a key or a week. It is a hash, since a restore would give a count out twice.
using Name = std::uint64_t;

Secret random_secret();
Secret read_secret(Reader& in);

/// `parent` has 16 to 64 bytes.
Secret derive(ByteView parent, std::string_view label, std::uint64_t number = 0, ByteView more = {});
Name name_of(const Secret& secret);
/// Only a seat that has both may read the channel.
Secret channel_key(const Secret& weekly, const Secret& common);
/// Each grant takes the week's secrets and the channels' keys a step on, which cannot be retraced. Their
/// names rise by one.
Secret stepped(Secret secret, std::uint64_t steps);
/// Of one key. A seat follows these by the packets alone.
inline constexpr std::uint16_t kMostKeySteps = 15;
inline constexpr std::uint32_t kMostWeekSteps = 1U << 24U;

/// One thread at a time may use it.
class Keystream {
 public:
  using Counter = std::array<std::uint8_t, 16>;

  explicit Keystream(const Secret& key);
  /// XORs `bytes` with the stream that begins at `counter`. `out` has room for them, and may be the same.
  void apply(const Counter& counter, ByteView bytes, std::uint8_t* out);

 private:
  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
};

}  // namespace kestrel::cipher
