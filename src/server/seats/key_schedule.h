// The secrets that only servers can work out, from a week's own.
#pragma once

#include "base/record/channel_set.h"
#include "format/cipher/secret.h"

namespace kestrel::seats {

struct Week {
  std::uint32_t number = 0;
  cipher::Secret secret{};  ///< It never airs.

  [[nodiscard]] cipher::Name name() const { return cipher::name_of(secret); }
  [[nodiscard]] cipher::Secret of_channel(ChannelIndex channel) const {
    return cipher::derive(secret, "channel", channel);
  }
  [[nodiscard]] cipher::Secret of_package(ChannelSet package) const {
    return cipher::derive(secret, "package", package.bits());
  }
  bool operator==(const Week&) const = default;
};

/// One key for each channel. They change together.
struct AirKey {
  Week week;
  cipher::Secret common{};  ///< It airs for every seat that is not barred.

  [[nodiscard]] cipher::Name name() const { return cipher::name_of(common); }
  [[nodiscard]] cipher::Secret of_channel(ChannelIndex channel) const {
    return cipher::channel_key(week.of_channel(channel), common);
  }
  /// For the barred seats that still have that package.
  [[nodiscard]] cipher::Secret of_package(ChannelSet package) const {
    return cipher::derive(week.secret, "barred", package.bits(), common);
  }
  [[nodiscard]] cipher::Secret for_nonces() const { return cipher::derive(week.secret, "nonce", 0, common); }
  bool operator==(const AirKey&) const = default;
};

}  // namespace kestrel::seats
