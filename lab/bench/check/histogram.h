// Percentiles of many samples, to one part in a thousand. They err upwards, and the maximum is exact.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/record/basics.h"

namespace kestrel::lab::check {

using Result = nlohmann::ordered_json;

class Histogram {
 public:
  static constexpr double kEndless = 1e9;

  /// For what never happened.
  void add_endless(std::uint64_t weight = 1) {
    endless_ += weight;
    count_ += weight;
  }

  void add(Duration sample, std::uint64_t weight = 1) {
    if (weight == 0) return;
    const std::int64_t microseconds = std::max<std::int64_t>(sample.count() / 1000, 0);
    const std::size_t bucket = bucket_of(microseconds);
    if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
    buckets_[bucket] += weight;
    count_ += weight;
    largest_ = std::max(largest_, microseconds);
  }

  [[nodiscard]] Result summary(Duration unit,
                               std::initializer_list<std::uint64_t> percents = {50, 99}) const {
    Result spread = {{"count", count_}};
    for (const std::uint64_t percent : percents)
      spread["p" + std::to_string(percent)] = percentile(percent, unit);
    spread["max"] = percentile(100, unit);
    return spread;
  }

 private:
  static constexpr unsigned kBits = 10;

  static std::size_t bucket_of(std::uint64_t value) {
    const std::size_t shift = std::max<std::size_t>(std::bit_width(value), kBits + 1) - kBits - 1;
    return (shift << kBits) + (value >> shift);
  }
  static std::int64_t top_of(std::size_t bucket) {
    const std::size_t shift = std::max<std::size_t>(bucket >> kBits, 1) - 1;
    return static_cast<std::int64_t>(((bucket - (shift << kBits) + 1) << shift) - 1);
  }

  /// By nearest rank. Zero without samples.
  [[nodiscard]] double percentile(std::uint64_t percent, Duration unit) const {
    const std::uint64_t rank = (count_ * percent + 99) / 100;
    if (rank > count_ - endless_) return kEndless;
    std::size_t bucket = 0;
    for (std::uint64_t seen = 0; bucket < buckets_.size() && (seen += buckets_[bucket]) < rank;) ++bucket;
    return static_cast<double>(std::min(top_of(bucket), largest_)) * 1000 / static_cast<double>(unit.count());
  }

  std::vector<std::uint64_t> buckets_;
  std::uint64_t count_ = 0;
  std::uint64_t endless_ = 0;
  std::int64_t largest_ = 0;
};

inline double share(std::uint64_t part, std::uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace kestrel::lab::check
