// Keeps the sender under the link's rate in every second.
#pragma once

#include <algorithm>
#include <utility>

#include "server/broadcast/air_settings.h"

namespace kestrel::broadcast {

/// A token bucket that decides how much the broadcaster may give out. The transmitter's SendQueue spaces the
/// packets on the wire, in bursts of burst_bytes() at most. The rate is the link's less one such burst, so
/// that no second passes the link's.
class Pacer {
 public:
  explicit Pacer(const AirSettings& settings)
      : packet_bytes_(static_cast<double>(settings.max_packet_bytes)),
        depth_(std::max(link_rate(settings) * kDepthSeconds, 2 * packet_bytes_)),
        burst_(std::max(std::clamp(kBurstBytes, link_rate(settings) * kShortestBurstSeconds,
                                   link_rate(settings) * kDepthSeconds),
                        1.5 * packet_bytes_)),
        rate_(std::max(link_rate(settings) * kTimingMargin - burst_ - packet_bytes_ / 2,
                       link_rate(settings) / 4)) {}

  /// Both are in bytes a second, IP and UDP headers included.
  static double link_rate(const AirSettings& settings) {
    return static_cast<double>(settings.rate_bits_per_second) / 8 / (1 + settings.encapsulation_overhead);
  }
  [[nodiscard]] double rate() const { return rate_; }
  [[nodiscard]] double burst_bytes() const { return burst_; }
  [[nodiscard]] double packets_per_second() const { return rate_ / packet_bytes_; }

  /// Returns the bytes of air that have gone unused since the last refill, because the sender was late.
  double refill(Instant now) {
    const double offered = tokens_ + rate_ * std::max(0.0, seconds(now - filled_));
    tokens_ = std::min(depth_, offered);
    spilled_ += offered - tokens_;
    filled_ = std::max(filled_, now);
    return std::max(0.0, std::exchange(spilled_, std::min(spilled_, 0.0)));
  }
  void empty(Instant now) {
    tokens_ = 0;
    filled_ = now;
  }
  /// Starts empty. Smaller packets leave less margin, so a last burst of the larger ones is paid off first.
  void change(const AirSettings& settings) {
    const Pacer before = std::exchange(*this, Pacer(settings));
    filled_ = before.filled_;
    tokens_ = std::min(0.0, 2 * (packet_bytes_ - before.packet_bytes_));
  }
  [[nodiscard]] Instant refilled() const { return filled_; }
  /// Whether a packet may be given out, now or by borrowing the air of the next `lead`.
  [[nodiscard]] bool allows_packet(Duration lead = {}) const {
    return tokens_ + rate_ * seconds(lead) >= packet_bytes_;
  }
  void spend(std::size_t bytes) { tokens_ -= static_cast<double>(bytes); }
  /// Counts all that was spent as having left at `time`, so that the next refill has the air since then.
  /// A later time than the bucket's own holds the sender back, and an earlier one lets it work ahead.
  void left_at(Instant time) {
    const double tokens = rate_ * seconds(filled_ - time);
    spilled_ += tokens_ - tokens;
    tokens_ = tokens;
  }

  /// When to look again for something to send. A report's parity may wait this long. On a slow link it is a
  /// little under one packet's time, since looking more often would find no room.
  [[nodiscard]] Instant next_batch() const {
    return filled_ + from_seconds(std::max(kBatchSeconds, 0.8 * packet_bytes_ / rate_));
  }

 private:
  static constexpr double kDepthSeconds = 0.012;
  static constexpr double kBatchSeconds = 0.003;
  /// The longest burst is also how late the sender may wake and lose no air. It fits a 16 KB queue with room
  /// to spare, except on links so fast that this would be too short a time.
  static constexpr double kBurstBytes = 12'000;
  static constexpr double kShortestBurstSeconds = 0.0024;
  static constexpr double kTimingMargin = 0.999;

  double packet_bytes_;
  double depth_;
  double burst_;
  double rate_;
  double tokens_ = 0;
  double spilled_ = 0;  ///< Negative while more has been given out than has fallen due.
  Instant filled_;
};

}  // namespace kestrel::broadcast
