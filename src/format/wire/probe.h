// A tiny packet by which a server shows the monitors that its uplink works. Terminals drop it.
#pragma once

#include "format/wire/packet.h"

namespace kestrel::wire {

inline constexpr std::size_t kProbeBytes = 16;

struct Probe {
  std::uint32_t uplink = 0;
  std::uint32_t slot = 0;    ///< The sender's clock, in the time between two quick probes.
  std::uint16_t number = 0;  ///< Counts the probes that were sent.
};

/// Names one server of one feed.
std::uint32_t uplink_id(FeedId feed, std::string_view server);

Bytes write_probe(const Probe& probe);
std::optional<Probe> read_probe(ByteView datagram);

}  // namespace kestrel::wire
