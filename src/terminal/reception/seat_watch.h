// The terminal's seat: it deciphers the air, and says why a channel stays enciphered.
#pragma once

#include "base/record/by_channel.h"
#include "format/cipher/keyring.h"
#include "terminal/types/terminal_types.h"

namespace kestrel::core {

class SeatWatch {
 public:
  /// Throws InputError for a damaged seat.
  SeatWatch(const CoreSettings& settings, std::uint32_t least_key_serial);

  /// As Keyring::open.
  std::optional<ByteView> open(ByteView datagram, Instant arrival);
  void retire_keys_below(std::uint32_t serial) { keyring_.retire_keys_below(serial); }

  [[nodiscard]] ChannelSet package() const { return keyring_.package(); }
  /// The channels that the seat lacks, once the feed is encrypted.
  [[nodiscard]] ChannelSet unpaid() const;
  /// What the seat has to do with a channel's silence, if anything.
  [[nodiscard]] std::optional<Pending> trouble(ChannelIndex channel, Instant now) const;

 private:
  cipher::Keyring keyring_;
  std::function<void(Bytes)> on_learnt_;
  bool heard_cipher_ = false;
  ByChannel<std::optional<Instant>> locked_out_;  ///< When it last lacked a packet's key.
};

}  // namespace kestrel::core
