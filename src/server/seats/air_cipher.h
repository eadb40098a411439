// The sender's side of an encrypted feed: it enciphers the packets, and adds the seals of keys.
// It owns no socket, thread or clock.
#pragma once

#include "format/wire/seal.h"
#include "server/seats/key_stream.h"

namespace kestrel::seats {

/// What one tuner of a dish receives.
struct Carrier {
  std::uint8_t channel = 0;  ///< That its seals of keys bear.
  std::uint64_t bits_per_second = 0;
};

/// The bytes a second that keys may take of a carrier.
std::uint32_t key_rate_on(std::uint64_t bits_per_second);

/// Calls must not overlap.
class AirCipher {
 public:
  /// The feed must have seats. `max_packet_bytes` counts IP and UDP headers.
  AirCipher(FeedId feed, const wire::SigningKey& key, std::size_t max_packet_bytes)
      : seals_(feed, key, max_packet_bytes) {}

  void configure(const wire::SigningKey& key, std::size_t max_packet_bytes);
  /// Call first, and for each later revision.
  void follow(const SeatState& state);

  /// Of the present revision. It is made at the first call.
  KeyPlan& plan() { return plan_ ? *plan_ : plan_.emplace(state_); }
  [[nodiscard]] bool has_plan() const { return plan_.has_value(); }

  /// Does nothing until the first key is in use.
  void encipher(std::span<Bytes> datagrams);
  /// Appends the seals that are due on that carrier.
  void add_keys(wire::BlockLabel sender, Carrier carrier, Instant now, std::vector<Bytes>& datagrams);

 private:
  struct Stream {
    KeyStream keys;
    std::uint32_t packets = 0;
  };

  wire::SealWriter seals_;
  SeatState state_;
  cipher::PacketCipher cipher_;
  std::optional<KeyPlan> plan_;  ///< From its first use, so a standby makes none.
  std::map<std::uint8_t, Stream> streams_;
};

}  // namespace kestrel::seats
