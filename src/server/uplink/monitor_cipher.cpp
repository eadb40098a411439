#include "server/uplink/monitor_cipher.h"

#include "base/record/keys_channel.h"
#include "server/seats/key_tally.h"

namespace kestrel::uplink {
namespace {

/// Every channel airs several packets in this time.
constexpr Duration kBreakInAir = std::chrono::seconds(1);

}  // namespace

MonitorCipher::MonitorCipher(const settings::ServerConfig& config, HighestAir& highest)
    : feed_(config.feed),
      checker_(config.feed, config.root_key, highest.get().key_serial),
      highest_(highest),
      tally_(std::make_unique<seats::KeyTally>()) {}

MonitorCipher::~MonitorCipher() = default;

void MonitorCipher::follow(const seats::SeatState& state) {
  const std::scoped_lock lock(mutex_);
  keys_ = state.channel_keys();
  keys_changed_ = true;
  awaits_first_key_ = !state.current && !state.coming.empty();
  has_new_secrets_ = state.current && state.stranding && state.stranding->aired < seats::kLongestWithoutSeal;
  tally_->follow(state);
}

std::map<cipher::Name, std::uint64_t> MonitorCipher::heard_keys() const {
  const std::scoped_lock lock(mutex_);
  return tally_->heard();
}

std::optional<ByteView> MonitorCipher::open(ByteView datagram, Instant arrival) {
  if (keys_changed_) {
    const std::scoped_lock lock(mutex_);
    cipher_ = cipher::PacketCipher(keys_);
    keys_changed_ = false;
  }
  if (wire::is_seal_of_keys(datagram)) {
    take_seal(datagram, arrival);
    return std::nullopt;
  }
  const std::optional<ByteView> plain = cipher_.decipher(datagram);
  const ChannelIndex channel = wire::channel_of(datagram).value_or(kKeysChannel);
  const bool is_clear = plain && plain->data() == datagram.data();
  if ((is_clear && !awaits_first_key_) || channel >= kMaxChannels) return plain;
  auto& [last, since_seal, has_had_seal] = enciphered_[channel];
  since_seal += std::min(arrival - std::exchange(last, arrival), kBreakInAir);
  const bool is_readable = plain && (has_had_seal || !has_new_secrets_);
  if (!is_readable && channel == kRestChannel) last_unreadable_ = arrival;
  return is_readable && since_seal <= seats::kLongestWithoutSeal ? plain : std::nullopt;
}

bool MonitorCipher::lacks_seals(Instant now) const {
  return std::ranges::any_of(enciphered_, [&](const Enciphered& air) {
    return air.since_seal > seats::kLongestWithoutSeal && now - air.last < kBreakInAir;
  });
}

bool MonitorCipher::awaits_seal(Instant now) const {
  return !has_heard_seal_ && last_unreadable_ && now - *last_unreadable_ < kBreakInAir;
}

void MonitorCipher::take_seal(ByteView seal_of_keys, Instant arrival) {
  const auto read = wire::read_packet(seal_of_keys);
  const auto* packet = std::get_if<wire::AirPacket>(&read);
  const std::optional<wire::Seal> seal = packet != nullptr ? wire::read_seal(feed_, *packet) : std::nullopt;
  if (!seal || packet->channel > kKeysChannel) return;
  has_heard_seal_ = true;
  checker_.pass_time(arrival);
  if (seal->feed_tag != wire::feed_tag(feed_)) return;
  const auto is_true = [&, &heard = *seal] {
    return checker_.check(heard) == wire::SealChecker::Verdict::kTrue;
  };
  if (const std::pair sender(seal->key_serial, seal->label.rank()); sender != last_sender_) {
    if (!is_true()) return;
    last_sender_ = sender;
    highest_.raise(peers::rank_of(sender.first, sender.second));
  }
  const bool is_shared = packet->channel == kKeysChannel;
  for (const ChannelIndex channel : is_shared ? ChannelSet::every() : ChannelSet::only(packet->channel))
    enciphered_[channel] = {.last = enciphered_[channel].last, .has_had_seal = true};
  const std::scoped_lock lock(mutex_);
  tally_->take(packet->channel, seal->payload, arrival, is_true);
}

}  // namespace kestrel::uplink
