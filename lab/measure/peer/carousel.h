// The peer: udpcast sends one file again and again, one way and with parity, through the workload's link.
#pragma once

#include "base/os/udp_receiver.h"
#include "lab/bench/check/terminal_record.h"
#include "lab/bench/link/rate_limit.h"
#include "lab/bench/run/network.h"
#include "lab/workload/weather.h"

namespace kestrel::lab::peer {

struct Pass {
  check::Spell on_air;
  std::vector<bool> received;  ///< For each terminal: whole, and with the right checksum.
};

/// Each terminal is a real udp-receiver, in a network namespace of its own so that it can have its own
/// losses.
class Carousel {
 public:
  /// `parity` is udp-sender's --fec setting.
  Carousel(const workload::LinkProfile& link, const recording::RunFolder& run, std::filesystem::path file,
           std::string parity);

  /// `start` is the workload's time zero.
  Pass send_once(recording::Time start);
  [[nodiscard]] std::uint64_t busiest_second_bytes() const { return limit_.busiest_second_bytes(); }
  [[nodiscard]] std::uint64_t packets_over_rate() const { return over_rate_; }

  [[nodiscard]] std::uint64_t missed_by_the_link() const { return from_sender_.counters().kernel_drops; }

 private:
  struct Dish {
    std::size_t terminal = 0;
    workload::Weather weather;
    os::Descriptor socket;
  };

  void repeat(ByteView packet, recording::Time at, recording::Time start);

  workload::LinkProfile link_;
  recording::RunFolder run_;
  std::filesystem::path file_;
  std::string parity_;
  bench::Network network_;
  os::UdpReceiver from_sender_;
  link::RateLimit limit_;
  std::vector<Dish> dishes_;
  std::string checksum_;
  std::uint64_t over_rate_ = 0;
};

}  // namespace kestrel::lab::peer
