// The seeded draws that workloads are made from.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <iterator>
#include <random>
#include <span>
#include <string>

namespace kestrel::lab::generate {

class Random {
 public:
  /// Each `stream` of a seed is independent of the others.
  Random(std::uint64_t seed, std::uint64_t stream) : engine_(seed * 0x9E3779B97F4A7C15U + stream) {}

  std::mt19937_64& engine() { return engine_; }
  std::uint64_t bits() { return engine_(); }
  double unit() { return static_cast<double>(bits() >> 11U) * 0x1p-53; }
  bool chance(double probability) { return unit() < probability; }
  std::size_t below(std::size_t count) { return bits() % count; }
  /// Both ends are included.
  int between(int least, int most) { return least + static_cast<int>(below(most - least + 1)); }
  double normal() { return normal_(engine_); }
  double log_normal(double median, double sigma) { return median * std::exp(sigma * normal()); }
  double exponential(double mean) { return -mean * std::log1p(-unit()); }

  std::string hex(std::size_t bytes) {
    std::string digits;
    while (digits.size() < 2 * bytes) digits += fmt::format("{:016x}", bits());
    digits.resize(2 * bytes);
    return digits;
  }

  /// One of `choices`, the earlier ones more often.
  template <typename Choices>
  auto favourite(const Choices& choices) {
    const double draw = unit();
    return choices[static_cast<std::size_t>(draw * draw * static_cast<double>(std::size(choices)))];
  }

  /// An index drawn by weight, given the weights' running totals.
  std::size_t weighted(std::span<const double> totals) {
    const auto found = std::ranges::lower_bound(totals, unit() * totals.back());
    return static_cast<std::size_t>(found - totals.begin());
  }

 private:
  std::mt19937_64 engine_;
  std::normal_distribution<double> normal_;
};

}  // namespace kestrel::lab::generate
