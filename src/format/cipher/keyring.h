// A seat's side of an encrypted feed: it learns keys from the air, and deciphers packets with them.
// It owns no socket, clock or file.
#pragma once

#include "format/cipher/key_frame.h"
#include "format/cipher/learnt_secrets.h"
#include "format/wire/seal_checker.h"

namespace kestrel::cipher {

/// The secret part of a seat's file.
Bytes write_seat(const SeatKeys& keys, const LearntSecrets& first);

class Keyring {
 public:
  /// `seat` is from write_seat, or empty for none. Throws InputError.
  Keyring(FeedId feed, const wire::PublicKey& root, ByteView seat, std::uint32_t least_key_serial = 0);

  /// Takes any datagram, and gives it in the clear until the next call. Gives nothing for a seal of keys, or
  /// for a packet whose key it lacks.
  std::optional<ByteView> open(ByteView datagram);
  void pass_time(Instant now) { checker_.pass_time(now); }
  void retire_keys_below(std::uint32_t serial) { checker_.retire_keys_below(serial); }

  [[nodiscard]] std::optional<Seat> seat() const {
    return keys_ ? std::optional(keys_->seat()) : std::nullopt;
  }
  /// The channels that the seat has, as far as it has heard.
  [[nodiscard]] ChannelSet package() const { return learnt_.package; }
  [[nodiscard]] bool has_had_key() const { return !learnt_.keys.empty(); }
  /// Whether the last few seals of keys were all another feed's.
  [[nodiscard]] bool hears_other_feed() const { return foreign_seals_ >= 3; }

  /// All that it has learnt, if that has changed since the last call.
  std::optional<Bytes> take_news();
  /// Takes that back after a restart, unless it is another seat's. Throws FormatError.
  void recall(ByteView saved);

 private:
  void take_seal(ByteView datagram);

  FeedId feed_;
  wire::SealChecker checker_;
  std::optional<SeatKeys> keys_;
  LearntSecrets learnt_;
  std::uint64_t foreign_seals_ = 0;
  bool has_news_ = false;
  PacketCipher cipher_;
};

}  // namespace kestrel::cipher
