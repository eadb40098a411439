// One section's stream without its bytes. Repair succeeds once there are as many equations as missing rows.
#pragma once

#include "format/wire/frames.h"

namespace kestrel::lab::crowd {

class CountedStream {
 public:
  /// Everything before `end` has come.
  CountedStream(std::size_t row_bytes, wire::StreamOffset end) : row_bytes_(row_bytes), end_(end) {}

  void take_bytes(wire::StreamOffset from, wire::StreamOffset to);
  void take_window(const wire::RepairWindow& window);
  /// A repair packet over the last window.
  void take_equation(std::uint8_t row_class);
  /// A sum of the rows from this one on. It stands for the first of them that is missing.
  void take_short_sum(std::uint64_t first_row);

  /// The first byte from this one on that has not come.
  [[nodiscard]] wire::StreamOffset first_missing(wire::StreamOffset from) const;
  /// Whether repair may still bring that byte.
  [[nodiscard]] bool repairable(wire::StreamOffset from) const;

 private:
  /// What is missing of one row.
  struct Hole {
    wire::StreamOffset from = 0;
    wire::StreamOffset to = 0;
    bool in_system = false;
  };
  struct System {
    std::size_t unknowns = 0;
    std::size_t equations = 0;
    std::size_t outside = 0;      ///< Unknowns that have left the window.
    wire::StreamOffset seen = 0;  ///< Holes from here on are not in it yet.
  };
  using Holes = std::vector<Hole>;

  [[nodiscard]] Holes::const_iterator hole_from(wire::StreamOffset from) const;
  [[nodiscard]] std::size_t class_of(const Hole& hole) const {
    return hole.from / row_bytes_ % window_.classes;
  }
  void miss_up_to(wire::StreamOffset end);
  void forget(std::size_t row_class);
  void solve_if_determined(std::size_t row_class);

  std::size_t row_bytes_;
  wire::StreamOffset end_;
  Holes holes_;  ///< In order.
  wire::RepairWindow window_;
  std::vector<System> systems_{1};  ///< By class.
};

}  // namespace kestrel::lab::crowd
