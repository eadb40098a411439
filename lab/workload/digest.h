// The lab compares values by their 64-bit digests, so that recordings and the checker's model stay small.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdint>
#include <string_view>
#include <utility>

namespace kestrel::lab::workload {

using Digest = std::uint64_t;
inline constexpr Digest kNoValue = 0;

inline Digest digest_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }
inline Digest combine(Digest first, Digest second) {
  return XXH3_64bits_withSeed(&first, sizeof first, second);
}
inline Digest digest_number(std::int64_t digits, unsigned scale) {
  return combine(static_cast<Digest>(digits), scale);
}

/// A record's digest starts from one of these, and adds digest_field() for each field that was read.
inline Digest digest_listed(Digest key) { return combine(key, 1); }
inline Digest digest_absent(Digest key) { return combine(key, 2); }
inline Digest digest_field(std::size_t field, Digest value) {
  return value == kNoValue ? 0 : combine(value, field);
}

}  // namespace kestrel::lab::workload
