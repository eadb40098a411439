// A channel's number, and a set of channels.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace kestrel {
inline namespace record {

/// A channel's place in the schema's table. It never changes, and is never given to another.
using ChannelIndex = std::uint8_t;
inline constexpr std::size_t kMaxChannels = 16;
/// Takes every key that no prefix claims.
inline constexpr ChannelIndex kRestChannel = 0;

class ChannelSet {
 public:
  /// Gives the members in rising order.
  struct Iterator {
    std::uint16_t left = 0;

    constexpr ChannelIndex operator*() const { return static_cast<ChannelIndex>(std::countr_zero(left)); }
    constexpr Iterator& operator++() {
      left &= left - 1;
      return *this;
    }
    bool operator==(const Iterator&) const = default;
  };

  constexpr ChannelSet() = default;
  static constexpr ChannelSet from_bits(std::uint16_t bits) { return ChannelSet(bits); }
  static constexpr ChannelSet only(ChannelIndex channel) { return ChannelSet(1U << channel); }
  /// Every channel of a feed that has `count`.
  static constexpr ChannelSet first(std::size_t count) { return ChannelSet((1U << count) - 1); }
  /// With those that the feed may yet gain.
  static constexpr ChannelSet every() { return first(kMaxChannels); }

  [[nodiscard]] constexpr std::uint16_t bits() const { return bits_; }
  [[nodiscard]] constexpr bool empty() const { return bits_ == 0; }
  [[nodiscard]] constexpr std::size_t size() const { return std::popcount(bits_); }
  /// Takes any number, as a packet may bear.
  [[nodiscard]] constexpr bool has(ChannelIndex channel) const {
    return channel < kMaxChannels && meets(only(channel));
  }
  [[nodiscard]] constexpr bool meets(ChannelSet other) const { return !(*this & other).empty(); }
  [[nodiscard]] constexpr bool covers(ChannelSet other) const { return (other - *this).empty(); }
  [[nodiscard]] constexpr Iterator begin() const { return {bits_}; }
  [[nodiscard]] static constexpr Iterator end() { return {}; }

  constexpr void add(ChannelIndex channel) { *this |= only(channel); }
  constexpr void remove(ChannelIndex channel) { *this = *this - only(channel); }

  constexpr ChannelSet& operator|=(ChannelSet other) { return *this = *this | other; }
  constexpr ChannelSet operator|(ChannelSet other) const { return ChannelSet(bits_ | other.bits_); }
  constexpr ChannelSet operator&(ChannelSet other) const { return ChannelSet(bits_ & other.bits_); }
  constexpr ChannelSet operator-(ChannelSet other) const { return ChannelSet(bits_ & ~other.bits_); }
  bool operator==(const ChannelSet&) const = default;

 private:
  constexpr explicit ChannelSet(unsigned bits) : bits_(static_cast<std::uint16_t>(bits)) {}

  std::uint16_t bits_ = 0;
};

}  // namespace record
}  // namespace kestrel
