// Deciphers the air for a server's monitors with the keys of its own log, and watches the seals of keys.
#pragma once

#include <atomic>

#include "base/record/by_channel.h"
#include "format/wire/seal_checker.h"
#include "server/seats/seat_state.h"
#include "server/uplink/highest_air.h"

namespace kestrel::seats {
class KeyTally;
}

namespace kestrel::uplink {

class MonitorCipher {
 public:
  /// It cannot read a rival's air, so it raises `highest`, which must outlive it, by the seals of keys.
  MonitorCipher(const settings::ServerConfig& config, HighestAir& highest);
  ~MonitorCipher();

  /// These two are safe to call from any thread, and the others are for one alone.
  void follow(const seats::SeatState& state);
  /// As KeyTally::heard.
  [[nodiscard]] std::map<cipher::Name, std::uint64_t> heard_keys() const;

  /// As Keyring::open. It gives nothing of a channel that lacks its seals, which terminals that start could
  /// not read.
  std::optional<ByteView> open(ByteView datagram, Instant arrival);
  /// Whether air that is or will soon be enciphered has long come without its seals of keys.
  [[nodiscard]] bool lacks_seals(Instant now) const;
  /// Air that it cannot read is coming, and no seal has yet said whose that is.
  [[nodiscard]] bool awaits_seal(Instant now) const;

 private:
  struct Enciphered {
    Instant last;
    Duration since_seal{};  ///< Of the time in which such packets came.
    bool has_had_seal = false;
  };

  void take_seal(ByteView seal_of_keys, Instant arrival);

  FeedId feed_;
  wire::SealChecker checker_;
  HighestAir& highest_;
  std::pair<std::uint32_t, LineageRank> last_sender_;  ///< Its signing key and lineage.
  cipher::PacketCipher cipher_;
  ByChannel<Enciphered> enciphered_{};
  std::optional<Instant> last_unreadable_;
  bool has_heard_seal_ = false;

  mutable std::mutex mutex_;
  std::vector<cipher::ChannelKey> keys_;
  std::atomic<bool> keys_changed_ = false;
  std::atomic<bool> awaits_first_key_ = false;  ///< The air is clear, and already needs its seals.
  std::atomic<bool> has_new_secrets_ = false;   ///< No seat can read the air before it has had seals.
  std::unique_ptr<seats::KeyTally> tally_;
};

}  // namespace kestrel::uplink
