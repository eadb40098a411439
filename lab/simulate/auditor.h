// Holds one terminal's answers to the promises, across its restarts. Every check throws Violation.
#pragma once

#include "lab/simulate/tap.h"
#include "lab/simulate/truth.h"
#include "terminal/terminal_types.h"

namespace kestrel::lab::simulate {

class Auditor {
 public:
  Auditor(const Truth& truth, const CoreSettings& settings) : truth_(truth), settings_(settings) {}

  /// The terminal has started afresh.
  void started(const Remembered& remembered);
  /// Call with all that the terminal is given, and all that it tells.
  void received(ByteView datagram, Time arrival) { tap_.hear(datagram, arrival); }
  void advance(Time now) { tap_.advance(now); }
  void told(const CoreEvent& event);
  void pinned(PinId pin, std::optional<FeedTime> time);

  void check(const Query& query, const CoreAnswer& answer, Time now);

 private:
  using Position = std::pair<Lineage, Version>;
  struct Pin {
    Position floor;
    FeedTime not_before;
    std::optional<Position> mark;
  };

  void check_order(const Query& query, const CoreAnswer& answer, const Chronicle& chronicle);
  void check_age(const CoreAnswer& answer, Time now) const;
  void check_gap(const CoreAnswer& answer, Time now) const;

  const Truth& truth_;
  CoreSettings settings_;
  Tap tap_;
  Position floor_;
  std::map<PinId, Pin> pins_;
  Lineage settled_lineage_ = 1;  ///< The least that the cache can belong to.
  bool gap_open_ = false;
};

}  // namespace kestrel::lab::simulate
