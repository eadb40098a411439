// Numbers of any width in bits, least significant bit first.
#pragma once

#include <algorithm>

#include "base/record/bytes.h"

namespace kestrel::bits {

constexpr unsigned width_of(std::uint64_t number) { return static_cast<unsigned>(std::bit_width(number)); }

constexpr std::uint64_t magnitude_of(std::int64_t number) {
  return number < 0 ? 0 - static_cast<std::uint64_t>(number) : static_cast<std::uint64_t>(number);
}

/// `count` is below 64.
constexpr std::uint64_t low_bits(std::uint64_t number, unsigned count) {
  return number & ((std::uint64_t{1} << count) - 1);
}

/// What one unaligned 64-bit load or store can always carry.
inline constexpr unsigned kBitsAtOnce = 56;

class BitWriter {
 public:
  /// `number` fits in `count` bits, of which there are at most 64.
  void bits(std::uint64_t number, unsigned count) {
    if (count > kBitsAtOnce) {
      few_bits(low_bits(number, 32), 32);
      few_bits(number >> 32U, count - 32);
    } else {
      few_bits(number, count);
    }
  }

  /// As many zeros as `count`, then a one.
  void unary(std::size_t count) {
    for (; count >= kBitsAtOnce; count -= kBitsAtOnce) few_bits(0, kBitsAtOnce);
    few_bits(std::uint64_t{1} << count, count + 1);
  }

  /// Exponential Golomb: any number, in fewer bits the closer it is to `order` bits wide.
  void golomb(std::uint64_t number, unsigned order = 0) {
    const unsigned excess = width_of(number >> order);
    const unsigned count = excess == 0 ? order : order + excess - 1;
    unary(excess);
    bits(low_bits(number, count), count);
  }

  /// A number up to `most`. When the width has codes to spare, some numbers take a bit less.
  void up_to(std::uint64_t number, std::uint64_t most) {
    if (most == 0) return;
    const unsigned count = width_of(most) - 1;
    const std::uint64_t half = std::uint64_t{1} << count;
    bits(low_bits(number, count), count);
    if (number >= half || number + half <= most) few_bits(number >> count, 1);
  }

  void raw(std::string_view bytes) {
    for (std::size_t at = 0; at < bytes.size(); at += kBitsAtOnce / 8) {
      const std::size_t count = std::min<std::size_t>(kBitsAtOnce / 8, bytes.size() - at);
      std::uint64_t word = 0;
      std::memcpy(&word, bytes.data() + at, count);
      few_bits(word, count * 8);
    }
  }

  void append(const BitWriter& other) { append(other, 0, other.position_); }
  /// Appends another's bits from `first` up to `end`.
  void append(const BitWriter& other, std::size_t first, std::size_t end) {
    while (first < end) {
      const auto count = static_cast<unsigned>(std::min<std::size_t>(end - first, kBitsAtOnce));
      std::uint64_t word = 0;
      std::memcpy(&word, other.bytes_.data() + first / 8, sizeof word);
      few_bits(low_bits(word >> first % 8, count), count);
      first += count;
    }
  }

  [[nodiscard]] std::size_t bit_count() const { return position_; }
  [[nodiscard]] ByteView bytes() const { return ByteView(bytes_).first((position_ + 7) / 8); }

 private:
  void few_bits(std::uint64_t number, std::size_t count) {
    // A whole word can then be read from any bit that has been written.
    if (position_ / 8 + 2 * sizeof number > bytes_.size()) bytes_.resize(2 * bytes_.size() + 256);
    pending_ |= number << (position_ % 8);
    std::memcpy(bytes_.data() + position_ / 8, &pending_, sizeof pending_);
    pending_ >>= (position_ % 8 + count) / 8 * 8;
    position_ += count;
  }

  Bytes bytes_;
  std::uint64_t pending_ = 0;  ///< The last byte, while it is partly filled.
  std::size_t position_ = 0;
};

/// Throws FormatError rather than pass the end.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  std::uint64_t bits(unsigned count) {
    if (count <= kBitsAtOnce) [[likely]]
      return few_bits(count);
    const std::uint64_t low = few_bits(32);
    return low | few_bits(count - 32) << 32U;
  }

  bool flag() { return few_bits(1) != 0; }

  std::size_t unary(std::size_t most) {
    std::size_t count = 0;
    for (; low_bits(peek(), kBitsAtOnce) == 0; count += kBitsAtOnce) skip(kBitsAtOnce);
    const auto zeros = static_cast<std::size_t>(std::countr_zero(peek()));
    skip(zeros + 1);
    if (count + zeros > most) throw FormatError("a number is out of range");
    return count + zeros;
  }

  /// `order` is below 64.
  std::uint64_t golomb(unsigned order = 0) {
    const auto excess = static_cast<unsigned>(unary(64 - order));
    const unsigned leading = excess == 0 ? 0 : 1;
    const unsigned count = order + excess - leading;
    return std::uint64_t{leading} << count | bits(count);
  }

  /// A golomb number that must not exceed `most`.
  std::size_t bounded(std::size_t most, unsigned order = 0) {
    const std::uint64_t number = golomb(order);
    if (number > most) throw FormatError("a number is out of range");
    return number;
  }

  /// A number up to `most` has this many low bits, and then a top bit if it could be set.
  static unsigned low_width(std::uint64_t most) { return width_of(most | 1U) - 1; }
  static unsigned top_bits(std::uint64_t low, unsigned width, std::uint64_t most) {
    return low + (std::uint64_t{1} << width) <= most ? 1 : 0;
  }
  std::uint64_t up_to(std::uint64_t most) {
    const unsigned count = low_width(most);
    const std::uint64_t low = bits(count);
    return low | few_bits(top_bits(low, count, most)) << count;
  }

  /// The next few bits, with zeros past the end. skip() takes them.
  [[nodiscard]] std::uint64_t preview(unsigned count) const { return low_bits(peek(), count); }

  void skip(std::size_t count) {
    if (count > bits_left()) throw FormatError("the data ends early");
    position_ += count;
  }

  void raw(std::span<char> out) {
    std::size_t at = 0;
    for (; at + sizeof(std::uint64_t) <= out.size(); at += kBitsAtOnce / 8) {
      const std::uint64_t word = few_bits(kBitsAtOnce);
      std::memcpy(out.data() + at, &word, sizeof word);
    }
    for (; at < out.size(); ++at) out[at] = static_cast<char>(few_bits(8));
  }

  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] std::size_t position() const { return position_; }
  [[nodiscard]] std::size_t bits_left() const { return bytes_.size() * 8 - position_; }

 private:
  [[nodiscard]] std::uint64_t peek() const {
    std::uint64_t word = 0;
    const std::size_t at = position_ / 8;
    if (at + sizeof word <= bytes_.size()) [[likely]] {
      std::memcpy(&word, bytes_.data() + at, sizeof word);
    } else {
      for (std::size_t byte = bytes_.size(); byte > at; --byte) word = word << 8U | bytes_[byte - 1];
    }
    return word >> (position_ % 8);
  }

  std::uint64_t few_bits(unsigned count) {
    const std::uint64_t number = low_bits(peek(), count);
    skip(count);
    return number;
  }

  ByteView bytes_;
  std::size_t position_ = 0;
};

}  // namespace kestrel::bits
