// Notices that one of a channel's two lines has stopped, which the other would hide until its next fade.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

namespace kestrel::runtime {

class LineComparison {
 public:
  /// `side` is 0 or 1. Reports and pages may use separate ports, so each is followed by itself.
  void hear(std::size_t side, bool is_report, std::chrono::nanoseconds arrival) {
    auto& sides = kinds_.at(is_report ? 1 : 0);
    sides.at(side).seconds_missed = 0;
    Heard& other = sides.at(1 - side);
    const auto second = std::chrono::floor<std::chrono::seconds>(arrival);
    if (second > other.last_missed) other = {other.seconds_missed + 1, second};
  }

  [[nodiscard]] bool lacks(std::size_t side, bool reports) const {
    return kinds_.at(reports ? 1 : 0).at(side).seconds_missed > kMostSecondsApart;
  }

 private:
  /// Far more than any two lines' difference in delay.
  static constexpr std::uint64_t kMostSecondsApart = 5;

  /// It counts only the seconds in which the other line had packets, so a fade of both adds nothing.
  struct Heard {
    std::uint64_t seconds_missed = 0;
    std::chrono::seconds last_missed{};
  };

  std::array<std::array<Heard, 2>, 2> kinds_{};
};

}  // namespace kestrel::runtime
