#include "server/uplink/monitor_cipher.h"

namespace kestrel::uplink {

void MonitorCipher::set_keys(std::span<const cipher::ChannelKey> keys) {
  const std::scoped_lock lock(mutex_);
  keys_.assign(keys.begin(), keys.end());
  keys_changed_ = true;
}

std::optional<ByteView> MonitorCipher::open(ByteView datagram) {
  if (keys_changed_) {
    const std::scoped_lock lock(mutex_);
    cipher_ = cipher::PacketCipher(keys_);
    keys_changed_ = false;
  }
  if (!wire::is_seal_of_keys(datagram)) return cipher_.decipher(datagram);
  note_sender(datagram);
  return std::nullopt;
}

void MonitorCipher::note_sender(ByteView seal_of_keys) {
  const std::optional<wire::AirPacket> packet = wire::peek_packet(seal_of_keys);
  const std::optional<wire::Seal> seal = packet ? wire::read_seal(feed_, *packet) : std::nullopt;
  if (!seal) return;
  const std::pair sender(seal->key_serial, seal->label.rank());
  if (sender == last_sender_ || checker_.check(*seal) != wire::SealChecker::Verdict::kTrue) return;
  last_sender_ = sender;
  highest_.raise(peers::rank_of(sender.first, sender.second));
}

}  // namespace kestrel::uplink
