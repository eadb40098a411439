#include "server/uplink/send_queue.h"

#include "base/record/limits.h"
#include "format/wire/packet.h"
#include "server/broadcast/pacer.h"

namespace kestrel::uplink {

void SendQueue::configure(const broadcast::AirSettings& settings) {
  const broadcast::Pacer pacer(settings);
  rate_ = pacer.rate();
  max_packet_bytes_ = settings.max_packet_bytes;
  burst_ = from_seconds(pacer.burst_bytes() / rate_);
}

Duration SendQueue::air_time(std::size_t bytes) const {
  return from_seconds(static_cast<double>(bytes) / rate_);
}

Instant SendQueue::free_at(Instant now, Duration ahead) const {
  return std::max(emptied_, now - burst_) + air_time(waiting_bytes_) - ahead;
}

void SendQueue::start_afresh(Instant now) {
  waiting_.clear();
  waiting_bytes_ = 0;
  emptied_ = std::max(emptied_, now);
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
