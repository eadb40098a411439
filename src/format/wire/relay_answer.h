// What a relay sends back to whoever sends it the air, or an empty datagram.
#pragma once

#include <optional>
#include <vector>

#include "base/record/bytes.h"
#include "base/record/channel_set.h"

namespace kestrel::wire {

/// Acknowledgements wait for these, but the way back may be narrow.
inline constexpr Duration kRelayAnswerInterval = std::chrono::milliseconds(20);
inline constexpr std::size_t kMostRelayAnswerBytes = 1400;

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

/// A packet's sender, channel, flow and number, as its header gives them. A flow's names follow on.
using PacketName = std::uint64_t;
/// Nothing for a datagram that is no packet of this format.
std::optional<PacketName> name_of(ByteView datagram);

struct NameRange {
  PacketName first = 0;
  PacketName end = 0;

  auto operator<=>(const NameRange&) const = default;
};

struct RelayAnswer {
  std::uint64_t start = 0;                    ///< Drawn at random when the relay starts.
  std::uint64_t serial = 0;                   ///< It rises with each answer of that start.
  ChannelSet channels = ChannelSet::every();  ///< It repeats these, and knows of no failure beyond it.
  ChannelSet left_out;                        ///< By choice, which is no failure.
  FurtherRelays further;
  /// What it has lately repeated, as has every relay beyond it. They ascend, and do not touch.
  std::vector<NameRange> repeated;

  [[nodiscard]] bool names(PacketName name) const;
  bool operator==(const RelayAnswer&) const = default;
};

Bytes write_relay_answer(const RelayAnswer& answer);
/// Further bytes are ignored, since a relay may be of a later release.
std::optional<RelayAnswer> read_relay_answer(ByteView datagram);

}  // namespace kestrel::wire
