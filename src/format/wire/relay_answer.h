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

/// One value for each channel, and then one for the keys that channels share.
template <typename Each>
using ByChannelAndKeys = std::array<Each, kKeysChannel + 1>;

/// Gives a datagram's place in those. Whatever is of no channel goes with the shared keys.
constexpr ChannelIndex channel_or_keys(ByteView datagram) {
  return std::min(channel_of(datagram).value_or(kKeysChannel), kKeysChannel);
}

/// What a terminal needs to go on reading the records that it holds. A filter can tell these apart, and none
/// shows that another passes, so each is counted by itself.
enum Vital : std::uint8_t { kVitalSeals, kVitalRows, kVitalSums, kVitalKeys, kNotVital };
template <typename Each>
using ByVital = std::array<Each, kNotVital>;
/// The counts wrap.
using VitalCounts = ByChannelAndKeys<ByVital<std::uint16_t>>;

constexpr Vital vital_kind_of(ByteView datagram) {
  if (is_seal_of_keys(datagram)) return kVitalKeys;
  if (!is_report_packet(datagram) || channel_or_keys(datagram) == kKeysChannel) return kNotVital;
  const auto flow = static_cast<Flow>(datagram[kFlowOffset] % kEncipheredFlag);
  return flow < Flow::kReportRows ? kVitalSeals : flow == Flow::kReportRows ? kVitalRows : kVitalSums;
}

struct RelayAnswer {
  /// The bytes that the relay has passed on since it started, from any sender. As packets, the standbys'
  /// probes could outnumber the air.
  std::uint64_t repeated = 0;
  ChannelSet channels = ChannelSet::every();  ///< It repeats these, and knows of no failure beyond it.
  ChannelSet left_out;                        ///< By choice, which is no failure.
  FurtherRelays further;
  std::uint32_t last = 0;  ///< The name of the last datagram among those bytes.
  VitalCounts vital{};     ///< Of those datagrams.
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
  const std::size_t used = datagram.size();
  out.fixed(std::uint8_t{0});
  for (std::size_t place = 0; place < answer.vital.size() * kNotVital; ++place) {
    const std::uint16_t count = answer.vital[place / kNotVital][place % kNotVital];
    if (count == 0) continue;
    ++datagram[used];
    out.fixed(static_cast<std::uint8_t>(place));
    out.fixed(count);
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
    const std::size_t place = in.fixed<std::uint8_t>();
    if (place / kNotVital > kKeysChannel) return std::nullopt;
    answer.vital[place / kNotVital][place % kNotVital] = in.fixed<std::uint16_t>();
  }
  return answer;
} catch (const FormatError&) {
  return std::nullopt;
}

}  // namespace kestrel::wire
