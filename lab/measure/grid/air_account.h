// Where the bytes of a simulated air go.
#pragma once

#include <map>

#include "lab/measure/grid/figures.h"
#include "lab/measure/updater/simulated_air.h"

namespace kestrel::lab::grid {

class AirAccount {
 public:
  void add(ByteView datagram);
  /// The figures are of the time between the last two marks.
  void mark(const updater::SimulatedAir& air);
  /// Kilobytes a second at full size: by flow, which adds up to the link, and by what the frames of the bulk
  /// flow are for. Then each disk as last planned.
  [[nodiscard]] check::Result figures(double scale) const;

 private:
  using ByName = std::map<std::string, double>;
  struct Totals {
    Duration at{};
    ByName flows;
    ByName frames;
  };

  ByName flows_;
  Totals from_;
  Totals to_;
  broadcast::AirStatus status_;
};

}  // namespace kestrel::lab::grid
