// Where files travel on the air.
#pragma once

#include "format/wire/packet.h"

namespace kestrel::files {

/// Whatever reads the feed itself skips this flow.
inline constexpr wire::Flow kFileFlow{9};
/// Of the link. When files end, the announced cycle is too long by as much for a moment.
inline constexpr double kMostShare = 0.1;

/// It checks nothing.
constexpr bool is_file_packet(ByteView datagram) {
  return datagram.size() > wire::kPacketHeaderBytes && wire::Flow{datagram[wire::kFlowOffset]} == kFileFlow &&
         wire::channel_of(datagram).has_value();
}

}  // namespace kestrel::files
