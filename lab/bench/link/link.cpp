#include "lab/bench/link/link.h"

#include <algorithm>

namespace kestrel::lab::link {
namespace {

constexpr Duration kDownlinkDelay = std::chrono::milliseconds(270);
constexpr unsigned kDownlinkLosesOneIn = 100;

}  // namespace

os::UdpSender air_sender(std::vector<os::UdpAddress> destinations, std::string interface) {
  return os::UdpSender({.destinations = std::move(destinations),
                        .interface = std::move(interface),
                        .is_report = wire::is_for_second_port});
}

Link::Link(const workload::LinkProfile& profile, std::vector<Uplink> uplinks, os::UdpSender to_terminals,
           Duration tick, const std::filesystem::path& tap_file)
    : max_packet_bytes_(profile.max_packet_bytes),
      limit_(profile.rate_bits_per_second, profile.max_packet_bytes),
      uplinks_(std::move(uplinks)),
      to_terminals_(std::move(to_terminals)),
      tap_(tap_file) {
  terminal_line_.emplace(profile.delay, tick, [this](auto packets, auto) {
    // Each port keeps its order, and gets its packets in as few batches as can be.
    std::ranges::stable_partition(packets, wire::is_for_second_port);
    to_terminals_.send(packets);
  });
  monitor_line_.emplace(kDownlinkDelay, std::chrono::milliseconds(5),
                        [this](auto packets, auto) { send_to_monitors(packets); });
  tap_line_.emplace(Duration::zero(), std::chrono::milliseconds(50), [this](auto packets, auto arrivals) {
    for (std::size_t index = 0; index < packets.size(); ++index) {
      tap_.hear(as_text(packets[index]), arrivals[index]);
    }
  });
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::vector<int> sockets;
    for (const Uplink& uplink : uplinks_)
      std::ranges::copy(uplink.from_servers.descriptors(), std::back_inserter(sockets));
    while (!stop.stop_requested()) {
      os::wait_for_any(sockets, std::chrono::milliseconds(50));
      carry_waiting_packets();
    }
  });
}

Link::~Link() {
  thread_ = {};
  monitor_line_.reset();
  terminal_line_.reset();
  tap_line_.reset();
  totals_.busiest_second_bytes = limit_.busiest_second_bytes();
  totals_.missed += to_terminals_.counters().failed;
  for (const Uplink& uplink : uplinks_) totals_.missed += uplink.from_servers.counters().kernel_drops;
  tap_.finish(totals_);
}

void Link::cut(unsigned unheard, unsigned deaf) {
  unheard_ = unheard;
  deaf_ = deaf;
}

void Link::carry_waiting_packets() {
  std::vector<Bytes> carried;
  for (std::size_t sender = 0; sender < uplinks_.size(); ++sender) {
    uplinks_[sender].from_servers.drain([&](ByteView packet, Instant arrival) {
      const recording::Time at = recording::run_time(arrival.time_since_epoch());
      if ((unheard_ >> sender & 1U) != 0 || !admit(packet, at)) return;
      last_sender_ = sender;
      last_carried_ = at;
      const Bytes& copy = carried.emplace_back(packet.begin(), packet.end());
      if (!tap_line_->push(copy, at) || !terminal_line_->push(copy, at)) ++totals_.missed;
    });
  }
  if (!distant_monitors_) return send_to_monitors(carried);
  for (Bytes& packet : carried) {
    if (monitor_losses_() % kDownlinkLosesOneIn != 0)
      monitor_line_->push(std::move(packet), recording::now());
  }
}

void Link::send_to_monitors(std::span<const Bytes> packets) {
  const std::scoped_lock lock(monitors_mutex_);
  for (std::size_t listener = 0; listener < uplinks_.size(); ++listener) {
    if ((deaf_ >> listener & 1U) == 0) uplinks_[listener].to_monitors.send(packets);
  }
}

bool Link::admit(ByteView packet, recording::Time at) {
  const std::size_t bytes = packet.size() + kIpAndUdpBytes;
  ++totals_.packets;
  if (bytes > max_packet_bytes_) {
    ++totals_.oversize;
    return false;
  }
  if (limit_.admit(at, bytes)) return true;
  ++totals_.over_rate;
  return false;
}

}  // namespace kestrel::lab::link
