// Deciphers the air for a server's monitors, with the keys of its own log.
#pragma once

#include <atomic>

#include "format/cipher/packet_cipher.h"
#include "format/wire/seal_checker.h"
#include "server/uplink/highest_air.h"

namespace kestrel::uplink {

class MonitorCipher {
 public:
  /// It cannot read a rival's air, so it raises `highest`, which must outlive it, by the seals of keys.
  MonitorCipher(const settings::ServerConfig& config, HighestAir& highest)
      : feed_(config.feed),
        checker_(config.feed, config.root_key, highest.get().key_serial),
        highest_(highest) {}

  /// Safe to call from any thread.
  void set_keys(std::span<const cipher::ChannelKey> keys);
  /// As Keyring::open. It is for one thread alone.
  std::optional<ByteView> open(ByteView datagram);

 private:
  void note_sender(ByteView seal_of_keys);

  FeedId feed_;
  wire::SealChecker checker_;
  HighestAir& highest_;
  std::pair<std::uint32_t, LineageRank> last_sender_;  ///< Its signing key and lineage.
  cipher::PacketCipher cipher_;

  std::mutex mutex_;
  std::vector<cipher::ChannelKey> keys_;
  std::atomic<bool> keys_changed_ = false;
};

}  // namespace kestrel::uplink
