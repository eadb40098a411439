#include "server/uplink/send_queue.h"

#include "base/record/limits.h"
#include "format/wire/packet.h"
#include "server/broadcast/pacer.h"

namespace kestrel::uplink {
namespace {

/// A packet is overtaken only by the reports that follow it within this span, so that pages keep their share
/// of a link that reports could fill.
constexpr Duration kLongestOvertaking = std::chrono::milliseconds(100);

/// A page is timed from when it is queued. If it were dropped, and mended seconds later, the next wait for it
/// would be overstated. So it outlasts the longest queue of a starved sender.
Duration longest_wait(ByteView datagram) {
  const bool is_of_disks = !wire::is_report_packet(datagram) && wire::channel_of(datagram) < kMaxChannels;
  return is_of_disks ? std::chrono::seconds(1) : kTakeoverTimeout;
}

}  // namespace

void SendQueue::configure(const broadcast::AirSettings& settings) {
  const broadcast::Pacer pacer(settings);
  rate_ = pacer.rate();
  // What left under a higher rate must not silence the feed now.
  const double link_rate = broadcast::Pacer::link_rate(settings);
  if (link_rate < std::exchange(link_rate_, link_rate)) last_second_ = {};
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

void SendQueue::add(std::vector<Bytes> datagrams, Instant now, ChannelSet paced) {
  for (Bytes& datagram : datagrams) {
    waiting_bytes_ += wire::air_bytes(datagram);
    Instant place = wire::is_report_packet(datagram) ? now : now + kLongestOvertaking;
    if (paced.has(wire::channel_of(datagram).value_or(kRestChannel))) place = now - kLongestOvertaking;
    waiting_.emplace(place, Waiting{now, std::move(datagram)});
  }
}

std::vector<Bytes> SendQueue::take(Instant now) {
  emptied_ = std::max(emptied_, now - burst_);
  const double room = link_rate_ - static_cast<double>(last_second_.bytes(now));
  taken_bytes_ = 0;
  std::vector<Bytes> due;
  for (; !waiting_.empty() && now <= lease_end_; waiting_.erase(waiting_.begin())) {
    auto& [added, datagram] = waiting_.begin()->second;
    const std::size_t bytes = wire::air_bytes(datagram);
    if (now - added <= longest_wait(datagram)) {
      // A packet that was made before the settings changed may be larger than the bucket.
      if (emptied_ + std::min(air_time(bytes), burst_) > now) break;
      if (static_cast<double>(taken_bytes_ + bytes) > room) break;
      emptied_ += air_time(bytes);
      taken_bytes_ += bytes;
      due.push_back(std::move(datagram));
    } else if (wire::is_report_packet(datagram)) {
      has_dropped_ = true;
    }
    waiting_bytes_ -= bytes;
  }
  return due;
}

void SendQueue::sent(Instant now) {
  emptied_ = std::max(emptied_, now - burst_ + air_time(taken_bytes_));
  last_second_.add(now, taken_bytes_);
}

void SendQueue::leave_room(std::size_t bytes, Instant now) {
  emptied_ = std::max(emptied_, now - burst_) + air_time(bytes);
  last_second_.add(now, bytes);
}

std::optional<Instant> SendQueue::next_take(Instant now) const {
  if (waiting_.empty() || now > lease_end_) return std::nullopt;
  return std::max(now + kTick, emptied_ + air_time(wire::air_bytes(waiting_.begin()->second.datagram)));
}

}  // namespace kestrel::uplink
