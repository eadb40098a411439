// The way from the sender to one terminal.
#pragma once

#include <map>

#include "base/record/channel_set.h"
#include "format/wire/packet.h"
#include "lab/simulate/world.h"

namespace kestrel::lab::simulate {

struct Weather {
  double loss = 0;
  double burst_loss = 0;  ///< The share of time spent in bursts, which lose everything.
  Duration burst_length = 10ms;
  double reordered = 0;
  double duplicated = 0;
  double corrupted = 0;
  double forged = 0;  ///< Altered, with the checksum mended.

  static Weather draw(Dice& dice);
};

using InFlight = std::multimap<Time, Bytes>;

class AirLine {
 public:
  AirLine(Dice dice, Duration delay, const Weather& weather, ChannelSet channels = ChannelSet::every())
      : dice_(dice), delay_(delay), weather_(weather), channels_(channels) {}

  /// Adds what survives, by its time of arrival.
  void carry(const std::vector<Bytes>& air, Time now, InFlight& in_flight);

  void fade(Time until, double loss);
  /// As behind a relay that buffers.
  void lag(Time until, Duration extra);
  /// Loses every packet of one kind, and no other.
  void block(wire::Traffic traffic, Time until);
  /// Holds up the blocks of pages, and lets the rest by.
  void delay_pages(Time until, Duration extra);
  /// Some flows of some channels come late, and the rest pass them.
  struct Holdup {
    std::uint64_t flows = 0;     ///< A bit for each.
    std::uint64_t channels = 0;  ///< Likewise.
    Time until{};
    Duration delay{};
    bool stalls = false;  ///< They then come all at once when it ends.
  };
  void hold_up(const Holdup& holdup) { holdup_ = holdup; }
  /// Sends false repair packets ahead of each true one.
  void forge_repair(Time until) { forging_end_ = until; }
  void clear_up(double loss);

 private:
  bool loses(Time now);
  [[nodiscard]] Duration held_for(const wire::AirPacket& packet, Time now) const;
  Bytes maltreated(Bytes datagram);
  Bytes forged(wire::AirPacket packet);

  Dice dice_;
  Duration delay_;
  Weather weather_;
  ChannelSet channels_;  ///< Those that it carries.
  Time burst_start_{};
  Time burst_end_{};
  Time fade_end_{};
  double fade_loss_ = 0;
  Time lag_end_{};
  Duration lag_{};
  wire::Traffic blocked_ = wire::Traffic::kBulk;
  Time block_end_{};
  Time forging_end_{};
  Time page_delay_end_{};
  Duration page_delay_{};
  Holdup holdup_;
};

}  // namespace kestrel::lab::simulate
