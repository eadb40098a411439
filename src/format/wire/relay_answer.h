// What a relay sends back to whoever sends it the air, or an empty datagram.
#pragma once

#include <optional>

#include "base/record/bytes.h"
#include "base/record/channel_set.h"

namespace kestrel::wire {

inline constexpr Duration kRelayAnswerInterval = std::chrono::milliseconds(50);
/// "KRLY", when written.
inline constexpr std::uint32_t kRelayAnswerMark = 0x594c524b;

struct RelayAnswer {
  /// The bytes that the relay has passed on since it started, from any sender. As packets, the standbys'
  /// probes could outnumber the air.
  std::uint64_t repeated = 0;
  ChannelSet channels = ChannelSet::every();  ///< It repeats these, and knows of no failure beyond it.
  ChannelSet left_out;                        ///< By choice, which is no failure.
};

inline Bytes write_relay_answer(RelayAnswer answer) {
  Bytes datagram;
  Writer out(datagram);
  out.fixed(kRelayAnswerMark);
  out.fixed(answer.repeated);
  out.fixed(answer.channels.bits());
  out.fixed(answer.left_out.bits());
  return datagram;
}

/// Further bytes are ignored, since a relay may be of a later release.
inline std::optional<RelayAnswer> read_relay_answer(ByteView datagram) {
  if (datagram.size() < sizeof kRelayAnswerMark + sizeof(std::uint64_t) + 2 * sizeof(std::uint16_t))
    return std::nullopt;
  Reader in(datagram);
  if (in.fixed<std::uint32_t>() != kRelayAnswerMark) return std::nullopt;
  const auto channels = [&] { return ChannelSet::from_bits(in.fixed<std::uint16_t>()); };
  return RelayAnswer{in.fixed<std::uint64_t>(), channels(), channels()};
}

}  // namespace kestrel::wire
