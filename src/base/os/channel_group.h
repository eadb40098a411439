// The rule by which each of a feed's channels has a multicast group of its own.
#pragma once

#include "base/os/udp_address.h"
#include "base/record/channel_set.h"

namespace kestrel::os {

/// `first` is channel 0's address. A unicast address carries every channel.
inline UdpAddress channel_group(UdpAddress first, ChannelIndex channel, std::uint32_t step) {
  // The last two bytes wrap, so that every channel stays in the scope of the first.
  if (first.is_multicast())
    first.host = (first.host & 0xFFFF'0000U) | ((first.host + channel * step) & 0xFFFFU);
  return first;
}

}  // namespace kestrel::os
