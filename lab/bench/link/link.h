// Stands in for the satellite: it takes what servers send, holds it to the rate, taps it and repeats it.
#pragma once

#include <random>

#include "base/os/line_receiver.h"
#include "base/os/udp_sender.h"
#include "format/wire/packet.h"
#include "lab/bench/link/delay_line.h"
#include "lab/bench/link/rate_limit.h"
#include "lab/bench/link/tap.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab::link {

/// Sends each channel to its group's two ports, as servers do.
os::UdpSender air_sender(std::vector<os::UdpAddress> destinations, std::string interface);

/// A place where servers stand. Their monitors hear the air without the link's delay.
struct Uplink {
  os::LineReceiver from_servers;
  os::UdpSender to_monitors;
};

class Link {
 public:
  /// Packets for terminals leave once in each `tick`. Runs on threads of its own until it is destroyed.
  Link(const workload::LinkProfile& profile, std::vector<Uplink> uplinks, os::UdpSender to_terminals,
       Duration tick, const recording::RunFolder& run);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  ~Link();

  /// Each is a set of uplinks, one bit for each: those whose packets are lost, and those that hear nothing.
  void cut(unsigned unheard, unsigned deaf);
  /// As for a Tap, on every channel.
  void take_seat(const config::TerminalConfig& terminal);
  [[nodiscard]] bool deciphers() const;
  /// These channels reach nobody.
  void mute(ChannelSet channels) { muted_ = channels; }
  /// Distant monitors hear the air 270 ms late, and all lose the same 1% of it.
  void move_monitors(bool distant) { distant_monitors_ = distant; }
  /// The uplink whose packet was carried last, and when. Probes do not count, since standbys send them too.
  [[nodiscard]] std::size_t last_sender() const { return last_sender_; }
  [[nodiscard]] recording::Time last_carried() const { return last_carried_; }

 private:
  /// Each channel has a tap and a delay of its own.
  struct Carrier {
    Carrier(const std::filesystem::path& tap_file, ChannelIndex channel) : tap(tap_file, channel) {}

    Tap tap;
    std::optional<DelayLine> terminal_line;
    std::optional<DelayLine> tap_line;
  };

  void carry_waiting_packets();
  void send_to_monitors(std::span<Bytes> packets);
  bool admit(ByteView packet, recording::Time at);

  std::size_t max_packet_bytes_;
  RateLimit limit_;
  std::vector<Uplink> uplinks_;
  os::UdpSender to_terminals_;
  std::mutex terminals_mutex_;
  std::atomic<ChannelSet> muted_;
  recording::AirTotals totals_;
  std::atomic<unsigned> unheard_ = 0;
  std::atomic<unsigned> deaf_ = 0;
  std::atomic<std::size_t> last_sender_ = 0;
  std::atomic<recording::Time> last_carried_{};
  std::atomic<bool> distant_monitors_ = false;
  std::minstd_rand monitor_losses_;
  std::mutex monitors_mutex_;
  std::optional<DelayLine> monitor_line_;
  std::deque<Carrier> carriers_;
  std::jthread thread_;
};

}  // namespace kestrel::lab::link
