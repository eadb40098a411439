#include "server/uplink/send_queue.h"

#include "base/record/limits.h"
#include "format/wire/packet.h"
#include "server/broadcast/pacer.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

/// The longest burst is also how late the sender may wake and lose no air. It fits a 16 KB queue with room
/// to spare, except on links so fast that this would be too short a time.
constexpr std::size_t kBurstBytes = 12'000;
constexpr Duration kShortestBurst = 2400us;
/// No more than the pacer leaves unused in each second.
constexpr Duration kLongestBurst = 12ms;

}  // namespace

void SendQueue::configure(const broadcast::AirSettings& settings) {
  rate_ = broadcast::Pacer(settings).rate();
  max_packet_bytes_ = settings.max_packet_bytes;
  burst_ = std::max(std::clamp(air_time(kBurstBytes), kShortestBurst, kLongestBurst),
                    air_time(max_packet_bytes_ * 3 / 2));
}

Duration SendQueue::air_time(std::size_t bytes) const {
  return from_seconds(static_cast<double>(bytes) / rate_);
}

Instant SendQueue::free_at(Instant now, Duration ahead) const {
  return std::max(emptied_, now - burst_) + air_time(waiting_bytes_) - ahead;
}

void SendQueue::add(std::vector<Bytes> datagrams, Instant now) {
  for (Bytes& datagram : datagrams) {
    waiting_bytes_ += wire::air_bytes(datagram);
    waiting_.push_back({now, std::move(datagram)});
  }
}

std::vector<Bytes> SendQueue::take(Instant now) {
  const Instant start = emptied_ = std::max(emptied_, now - burst_);
  std::vector<Bytes> due;
  for (; !waiting_.empty(); waiting_.pop_front()) {
    auto& [added, datagram] = waiting_.front();
    const std::size_t bytes = wire::air_bytes(datagram);
    if (now - added <= kTakeoverTimeout) {
      // A packet that was made before the settings changed may be larger than the bucket.
      if (emptied_ + std::min(air_time(bytes), burst_) > now) break;
      emptied_ += air_time(bytes);
      due.push_back(std::move(datagram));
    }
    waiting_bytes_ -= bytes;
  }
  taken_ = emptied_ - start;
  return due;
}

void SendQueue::sent(Instant now) { emptied_ = std::max(emptied_, now - burst_ + taken_); }

bool SendQueue::busy(Instant now) const {
  return !waiting_.empty() || emptied_ + air_time(max_packet_bytes_) > now;
}

Instant SendQueue::next_take(Instant now) const {
  const std::size_t bytes = waiting_.empty() ? max_packet_bytes_ : wire::air_bytes(waiting_.front().datagram);
  return std::max(now + kTick, emptied_ + air_time(bytes));
}

}  // namespace kestrel::uplink
