// Where the keys air that several channels of an encrypted feed share.
#pragma once

#include "base/record/channel_set.h"

namespace kestrel {
inline namespace record {

/// No channel has this number, so it gives them a multicast group of their own.
inline constexpr ChannelIndex kKeysChannel = kMaxChannels;

}  // namespace record
}  // namespace kestrel
