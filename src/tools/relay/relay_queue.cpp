#include "tools/relay/relay_queue.h"

#include "format/wire/packet.h"

namespace kestrel::relay {
namespace {

/// Without this margin over the feed's rate, each packet's wait would be added to that of a later one.
constexpr std::size_t kRateMarginDivisor = 50;
constexpr Duration kRateMemory = std::chrono::minutes(1);

/// A later format passes, so that relays need not be upgraded with the servers.
bool is_damaged(ByteView datagram) {
  const auto packet = wire::read_packet(datagram);
  const auto* fault = std::get_if<wire::PacketFault>(&packet);
  return fault != nullptr && *fault == wire::PacketFault::kDamaged;
}

}  // namespace

void RelayQueue::follow_feed(std::size_t bytes, Instant arrival) {
  arrived_.add(arrival, bytes);
  const std::size_t second = arrived_.bytes(arrival);
  const std::size_t wanted = second + second / kRateMarginDivisor + bytes;
  if (wanted < bytes_per_second_ && arrival - rate_set_ < kRateMemory) return;
  bytes_per_second_ = std::max(wanted, bytes_per_second_ / 2);
  rate_set_ = arrival;
}

void RelayQueue::add(ByteView datagram, Instant arrival, Instant now) {
  if (datagram.empty()) return;  // A standby's probe.
  if (left_out_.has(wire::channel_of(datagram).value_or(kMaxChannels))) return;
  if (follows_feed_) follow_feed(wire::air_bytes(datagram), arrival);
  if (is_damaged(datagram)) {
    ++counters_.damaged;
  } else if (now - arrival > kMaxDelay) {
    ++counters_.late;
  } else if (waiting_bytes_ + wire::air_bytes(datagram) > bytes_per_second_) {
    ++counters_.over_rate;
  } else {
    waiting_bytes_ += wire::air_bytes(datagram);
    waiting_.push_back({arrival, Bytes(datagram.begin(), datagram.end())});
  }
}

std::vector<Bytes> RelayQueue::take(Instant now) {
  std::vector<Bytes> due;
  for (; !waiting_.empty(); waiting_.pop_front()) {
    auto& [arrival, datagram] = waiting_.front();
    const std::size_t size = wire::air_bytes(datagram);
    if (now - arrival > kMaxDelay) {
      ++counters_.over_rate;
    } else if (sent_.bytes(now) + size <= bytes_per_second_) {
      sent_.add(now, size);
      due.push_back(std::move(datagram));
    } else {
      break;
    }
    waiting_bytes_ -= size;
  }
  counters_.forwarded += due.size();
  return due;
}

}  // namespace kestrel::relay
