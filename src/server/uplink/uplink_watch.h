// A server's part in comparing the uplinks: its probes, and what its monitor hears of the others'.
#pragma once

#include "server/settings/server_config.h"
#include "server/uplink/surveyor.h"
#include "server/uplink/transmitter.h"

namespace kestrel::uplink {

class UplinkWatch {
 public:
  /// Both must outlive it.
  UplinkWatch(const settings::ServerConfig& config, Transmitter& transmitter);

  /// These two are for the thread that sends. The transmitter leaves room for every server's probes.
  std::optional<Bytes> take_probe(Instant now);
  [[nodiscard]] Instant next_probe() const { return std::min(prober_.next(), others_prober_.next()); }

  /// These two are as the Surveyor's, for the monitor's thread.
  void receive(ByteView datagram, Instant arrival) { surveyor_.receive(datagram, arrival); }
  void advance(std::uint64_t dropped_here, Instant now) { surveyor_.advance(pace(), dropped_here, now); }

  /// The broadcaster wants quick probes. This lapses unless it is repeated.
  void ask(Instant now) { prolong(asked_until_, now); }
  /// From another server's heartbeat.
  void take(const failover::Survey& other, Instant now);
  [[nodiscard]] failover::Survey survey(bool asks, Instant now) const;

 private:
  [[nodiscard]] ProbePace pace() const { return ProbePace(transmitter_.rate_bits_per_second()); }
  [[nodiscard]] bool is_asked(Instant now) const { return now < asked_until_.load(); }
  void prolong(std::atomic<Instant>& until, Instant now);

  const settings::ServerConfig& config_;
  Transmitter& transmitter_;
  std::uint32_t id_;
  std::atomic<Instant> asked_until_;
  std::atomic<Instant> others_asked_until_;
  Prober prober_;
  /// It marks when the others may probe. Each learns of the asking at its own time, and rests at its own.
  Prober others_prober_;
  Surveyor surveyor_;
};

}  // namespace kestrel::uplink
