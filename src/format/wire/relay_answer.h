// What a relay sends back to whoever sends it the air, or an empty datagram.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/record/bytes.h"
#include "base/record/keys_channel.h"
#include "format/wire/packet.h"

namespace kestrel::wire {

/// Acknowledgements wait for these, but the way back may be narrow.
inline constexpr Duration kRelayAnswerInterval = std::chrono::milliseconds(20);
/// "KRLY", when written.
inline constexpr std::uint32_t kRelayAnswerMark = 0x594c524b;

/// A relay keeps nothing through a restart, so its senders remember this for it.
struct FurtherRelays {
  std::uint32_t outputs = 0;   ///< A checksum of the addresses that the relay sends to.
  std::uint16_t answered = 0;  ///< So many of them have answered it.

  void write(Writer& out) const {
    out.fixed(outputs);
    out.fixed(answered);
  }
  static FurtherRelays read(Reader& in) { return {in.fixed<std::uint32_t>(), in.fixed<std::uint16_t>()}; }
  bool operator==(const FurtherRelays&) const = default;
};

/// One value for each channel, and then one for the keys, on whichever channel they air.
template <typename Each>
using ByChannelAndKeys = std::array<Each, kKeysChannel + 1>;

/// Gives a datagram's place in those. Whatever is of no channel goes with the keys.
constexpr ChannelIndex channel_or_keys(ByteView datagram) {
  return is_seal_of_keys(datagram) ? kKeysChannel
                                   : std::min(channel_of(datagram).value_or(kKeysChannel), kKeysChannel);
}

/// Reports and keys are what a terminal needs to go on reading the records that it holds.
constexpr bool is_vital(ByteView datagram) {
  return is_seal_of_keys(datagram) ||
         (traffic_of(datagram) == Traffic::kReport && channel_or_keys(datagram) != kKeysChannel);
}

struct RelayAnswer {
  /// The bytes that the relay has passed on since it started, from any sender. As packets, the standbys'
  /// probes could outnumber the air.
  std::uint64_t repeated = 0;
  ChannelSet channels = ChannelSet::every();  ///< It repeats these, and knows of no failure beyond it.
  ChannelSet left_out;                        ///< By choice, which is no failure.
  FurtherRelays further;
  std::uint32_t last = 0;                   ///< The name of the last datagram among those bytes.
  ByChannelAndKeys<std::uint16_t> vital{};  ///< How many of those datagrams were vital. The counts wrap.
};

/// A packet begins with its checksum.
inline std::uint32_t name_for_relays(ByteView datagram) {
  return datagram.size() < sizeof(std::uint32_t) ? 0 : Reader(datagram).fixed<std::uint32_t>();
}

inline Bytes write_relay_answer(RelayAnswer answer) {
  Bytes datagram;
  Writer out(datagram);
  out.fixed(kRelayAnswerMark);
  out.fixed(answer.repeated);
  out.fixed(answer.channels.bits());
  out.fixed(answer.left_out.bits());
  answer.further.write(out);
  out.fixed(answer.last);
  const auto used = std::ranges::count_if(answer.vital, std::identity());
  out.fixed(static_cast<std::uint8_t>(used));
  for (ChannelIndex channel = 0; channel <= kKeysChannel; ++channel) {
    if (answer.vital[channel] == 0) continue;
    out.fixed(channel);
    out.fixed(answer.vital[channel]);
  }
  return datagram;
}

/// Further bytes are ignored, since a relay may be of a later release.
inline std::optional<RelayAnswer> read_relay_answer(ByteView datagram) try {
  static const std::size_t kSize = write_relay_answer({}).size();
  if (datagram.size() < kSize) return std::nullopt;
  Reader in(datagram);
  if (in.fixed<std::uint32_t>() != kRelayAnswerMark) return std::nullopt;
  const auto channels = [&] { return ChannelSet::from_bits(in.fixed<std::uint16_t>()); };
  RelayAnswer answer{in.fixed<std::uint64_t>(), channels(), channels(), FurtherRelays::read(in),
                     in.fixed<std::uint32_t>()};
  for (auto left = in.fixed<std::uint8_t>(); left > 0; --left) {
    const auto channel = in.fixed<ChannelIndex>();
    if (channel > kKeysChannel) return std::nullopt;
    answer.vital[channel] = in.fixed<std::uint16_t>();
  }
  return answer;
} catch (const FormatError&) {
  return std::nullopt;
}

}  // namespace kestrel::wire
