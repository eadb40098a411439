// The caches of all channels as pieces of one file. It starts with channel 0, and a piece of one byte names
// the channel of those that follow.
#pragma once

#include "terminal/core/heard_channels.h"

namespace kestrel::core {

void save_channels(const HeardChannels& channels, const std::function<void(ByteView)>& write);

/// Takes the pieces back in order. It passes over those of channels that are no longer heard.
class ChannelRestorer {
 public:
  /// Throws FormatError.
  void take(ByteView piece, HeardChannels& channels);

 private:
  enum class Stage : std::uint8_t { kNotBegun, kTaking, kIgnoring };

  ChannelIndex index_ = kRestChannel;
  Stage stage_ = Stage::kNotBegun;
};

}  // namespace kestrel::core
