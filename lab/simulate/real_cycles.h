// Judges P4 by the cycle that really turned on the air, which is known only afterwards.
#pragma once

#include "base/record/changes.h"
#include "format/wire/block.h"
#include "format/wire/frames.h"
#include "lab/bench/check/cycle_meter.h"
#include "lab/simulate/truth.h"
#include "server/store/channel_stores.h"

namespace kestrel::lab::simulate {

/// When each version of each lineage last gave an answer, by the bits of the channels whose cycles count.
using AnswerTimes = std::map<std::tuple<Lineage, Version, std::uint16_t>, Time>;

class RealCycles {
 public:
  using Carrier = std::pair<Lineage, ChannelIndex>;

  /// Call with every block that airs.
  void hear(const wire::Block& block, Time now);
  /// Call with every packet that airs, since on a slow link one block can take seconds.
  void hear_packet(ChannelIndex channel, Time now);
  void begin(Lineage lineage, const store::ChannelStores& stores);
  void committed(Carrier carrier, const Schema& schema, const Changes& changes, Time now);
  /// The sender may be airing again what it had on its way.
  void interrupted(Lineage lineage);

  // These throw Violation.
  void check_ages(const AnswerTimes& answers, const Truth& truth) const;
  void check_announcements() const;

 private:
  std::map<Carrier, check::CycleMeter> meters_;
  std::optional<Lineage> on_air_;  ///< That of the last block.
};

}  // namespace kestrel::lab::simulate
