#include "lab/bench/link/link.h"

#include <algorithm>

#include "base/config/address.h"
#include "base/os/real_time.h"
#include "base/record/keys_channel.h"

namespace kestrel::lab::link {
namespace {

constexpr Duration kDownlinkDelay = std::chrono::milliseconds(270);
constexpr unsigned kDownlinkLosesOneIn = 100;

}  // namespace

os::UdpSender air_sender(std::vector<os::UdpAddress> destinations, std::string interface) {
  return os::UdpSender({.destinations = std::move(destinations),
                        .interface = std::move(interface),
                        .is_report = wire::is_for_second_port,
                        .channel_of = wire::channel_of,
                        .channel_step = config::kUsualChannelStep});
}

Link::Link(const workload::LinkProfile& profile, std::vector<Uplink> uplinks, os::UdpSender to_terminals,
           Duration tick, const recording::RunFolder& run)
    : max_packet_bytes_(profile.max_packet_bytes),
      limit_(profile.rate_bits_per_second, profile.max_packet_bytes),
      uplinks_(std::move(uplinks)),
      to_terminals_(std::move(to_terminals)) {
  for (const ChannelIndex channel : profile.channels.all()) {
    Carrier& carrier = carriers_.emplace_back(run.tap_log(channel), channel);
    carrier.terminal_line.emplace(profile.delay_of(ChannelSet::only(channel)), tick,
                                  [this](auto packets, auto) {
                                    // Each port keeps its order, and gets its packets in as few batches as
                                    // can be.
                                    std::ranges::stable_partition(packets, wire::is_for_second_port);
                                    const std::scoped_lock lock(terminals_mutex_);
                                    to_terminals_.send(packets);
                                  });
    carrier.tap_line.emplace(Duration::zero(), std::chrono::milliseconds(50),
                             [&tap = carrier.tap](auto packets, auto arrivals) {
                               for (std::size_t index = 0; index < packets.size(); ++index)
                                 tap.hear(as_text(packets[index]), arrivals[index]);
                             });
  }
  monitor_line_.emplace(kDownlinkDelay, std::chrono::milliseconds(5),
                        [this](auto packets, auto) { send_to_monitors(packets); });
  thread_ = std::jthread([this](const std::stop_token& stop) {
    // Its socket holds a fast link's air for only some tens of milliseconds. When that overflows, it drops
    // far more of the air than of the probes, and so the servers would hand over for a fault of the bench's.
    os::ask_for_real_time();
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
  // The servers may still be sending, and what overflows from now on is no loss.
  for (const Uplink& uplink : uplinks_) totals_.missed += uplink.from_servers.counters().kernel_drops;
  monitor_line_.reset();
  for (Carrier& carrier : carriers_) {
    carrier.terminal_line.reset();
    carrier.tap_line.reset();
  }
  totals_.busiest_second_bytes = limit_.busiest_second_bytes();
  totals_.missed += to_terminals_.counters().failed;
  for (Carrier& carrier : carriers_) carrier.tap.finish(std::exchange(totals_, {}));
}

void Link::take_seat(const config::TerminalConfig& terminal) {
  for (Carrier& carrier : carriers_) carrier.tap.take_seat(terminal);
}

bool Link::deciphers() const {
  return std::ranges::all_of(carriers_, [](const Carrier& carrier) { return carrier.tap.deciphers(); });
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
      const ChannelIndex channel = wire::channel_of(packet).value_or(kRestChannel);
      if ((unheard_ >> sender & 1U) != 0 || muted_.load().has(channel) || !admit(packet, at)) return;
      if (channel != wire::kProbeChannel) {
        last_sender_ = sender;
        last_carried_ = at;
      }
      const Bytes& copy = carried.emplace_back(packet.begin(), packet.end());
      Carrier& carrier = carriers_[channel < carriers_.size() ? channel : kRestChannel];
      if (!carrier.tap_line->push(copy, at) || !carrier.terminal_line->push(copy, at)) ++totals_.missed;
      for (std::size_t other = 1; channel == kKeysChannel && other < carriers_.size(); ++other) {
        if (!carriers_[other].tap_line->push(copy, at)) ++totals_.missed;
      }
    });
  }
  if (!distant_monitors_) return send_to_monitors(carried);
  for (Bytes& packet : carried) {
    if (monitor_losses_() % kDownlinkLosesOneIn != 0)
      monitor_line_->push(std::move(packet), recording::now());
  }
}

void Link::send_to_monitors(std::span<Bytes> packets) {
  if (carriers_.size() > 1) std::ranges::stable_sort(packets, {}, wire::channel_of);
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
