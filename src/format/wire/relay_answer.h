// What a relay sends back to whoever sends it the air, or an empty datagram.
#pragma once

#include <optional>

#include "base/record/bytes.h"

namespace kestrel::wire {

inline constexpr Duration kRelayAnswerInterval = std::chrono::milliseconds(50);
/// "KRLY", when written.
inline constexpr std::uint32_t kRelayAnswerMark = 0x594c524b;

/// `repeated` counts the bytes that the relay has passed on since it started, from any sender. As packets,
/// the standbys' probes could outnumber the air.
inline Bytes write_relay_answer(std::uint64_t repeated) {
  Bytes answer;
  Writer out(answer);
  out.fixed(kRelayAnswerMark);
  out.fixed(repeated);
  return answer;
}

/// Further bytes are ignored, since a relay may be of a later release.
inline std::optional<std::uint64_t> read_relay_answer(ByteView datagram) {
  if (datagram.size() < sizeof kRelayAnswerMark + sizeof(std::uint64_t)) return std::nullopt;
  Reader in(datagram);
  if (in.fixed<std::uint32_t>() != kRelayAnswerMark) return std::nullopt;
  return in.fixed<std::uint64_t>();
}

}  // namespace kestrel::wire
