// Reading and writing the primitives of our binary formats. Fixed-width numbers are little-endian.
#pragma once

#include <bit>
#include <concepts>
#include <cstring>
#include <limits>
#include <span>
#include <string_view>
#include <vector>

#include "base/record/basics.h"

namespace kestrel {
inline namespace record {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

constexpr std::uint64_t zigzag(std::int64_t number) {
  return (static_cast<std::uint64_t>(number) << 1U) ^ static_cast<std::uint64_t>(number >> 63);
}
constexpr std::int64_t unzigzag(std::uint64_t code) {
  return static_cast<std::int64_t>((code >> 1U) ^ (0 - (code & 1U)));
}

/// Writes into room that has been made beforehand, and returns the end.
inline std::uint8_t* put_varint(std::uint8_t* out, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7U) *out++ = static_cast<std::uint8_t>(number | 0x80U);
  *out = static_cast<std::uint8_t>(number);
  return out + 1;
}

/// Appends to a buffer that outlives it.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  template <std::integral Number>
  void fixed(Number number) {
    out_.resize(out_.size() + sizeof number);
    std::memcpy(out_.data() + out_.size() - sizeof number, &number, sizeof number);
  }
  void varint(std::uint64_t number) {
    for (; number >= 0x80; number >>= 7U) out_.push_back(static_cast<std::uint8_t>(number | 0x80U));
    out_.push_back(static_cast<std::uint8_t>(number));
  }
  void signed_varint(std::int64_t number) { varint(zigzag(number)); }
  void raw(ByteView bytes) { out_.insert(out_.end(), bytes.begin(), bytes.end()); }
  void sized(ByteView bytes) {
    varint(bytes.size());
    raw(bytes);
  }
  void text(std::string_view characters) { sized(as_bytes(characters)); }

 private:
  Bytes& out_;
};

/// Reads from bytes that outlive it, and throws FormatError rather than pass their end.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  [[nodiscard]] bool done() const { return rest_.empty(); }
  [[nodiscard]] std::size_t remaining() const { return rest_.size(); }

  template <std::integral Number>
  Number fixed() {
    Number number;
    std::memcpy(&number, raw(sizeof number).data(), sizeof number);
    return number;
  }
  std::uint64_t varint() {
    std::uint64_t number = 0;
    for (std::size_t at = 0; at < kMostVarintBytes && at < rest_.size(); ++at) {
      number |= static_cast<std::uint64_t>(rest_[at] & 0x7FU) << (7 * at);
      if (rest_[at] >= 0x80) continue;
      rest_ = rest_.subspan(at + 1);
      return number;
    }
    fail(rest_.size() < kMostVarintBytes ? "the data ends early" : "a number is longer than 64 bits");
  }
  /// A varint that must not exceed `most`.
  template <std::unsigned_integral Number = std::size_t>
  Number bounded(std::uint64_t most = std::numeric_limits<Number>::max()) {
    const std::uint64_t number = varint();
    if (number > most) fail("a number is out of range");
    return static_cast<Number>(number);
  }
  std::int64_t signed_varint() { return unzigzag(varint()); }
  ByteView raw(std::size_t count) {
    if (count > rest_.size()) fail("the data ends early");
    const ByteView bytes = rest_.first(count);
    rest_ = rest_.subspan(count);
    return bytes;
  }
  ByteView sized() { return raw(varint()); }
  std::string_view text() { return as_text(sized()); }
  ByteView rest() { return raw(rest_.size()); }

 private:
  static constexpr std::size_t kMostVarintBytes = 10;
  /// Out of line, so that the readers are small enough to inline.
  [[noreturn, gnu::noinline]] static void fail(const char* why) { throw FormatError(why); }

  ByteView rest_;
};

}  // namespace record
}  // namespace kestrel
