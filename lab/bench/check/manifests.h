// Which of the manifests that a terminal lost their sums cannot bring back.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

namespace kestrel::lab::check {

/// It knows nothing of the erasure code but that so many sums solve for so many manifests. Packets are named
/// by any numbers that rise as they air.
class Manifests {
 public:
  void add(std::uint32_t packet) { manifests_.push_back(packet); }
  /// It takes every manifest from `first` to `last`.
  void add_sum(std::uint32_t packet, std::uint32_t first, std::uint32_t last) {
    sums_.push_back({packet, first, last});
  }

  [[nodiscard]] const std::vector<std::uint32_t>& all() const { return manifests_; }
  /// In rising order.
  [[nodiscard]] std::vector<std::uint32_t> never_had(
      const std::function<bool(std::uint32_t)>& is_lost) const {
    std::vector<std::uint32_t> missing;
    std::ranges::copy_if(manifests_, std::back_inserter(missing), is_lost);
    std::vector<std::uint32_t> unspent;  // Where each sum that has solved nothing yet begins.
    for (const Sum& sum : sums_) {
      const auto end = std::ranges::upper_bound(missing, sum.last);
      if (is_lost(sum.packet) || std::ranges::lower_bound(missing, sum.first) >= end) continue;
      unspent.push_back(sum.first);
      for (std::size_t count = 1; count <= std::min(unspent.size(), kMostSolvedAtOnce); ++count) {
        const auto begin = std::lower_bound(missing.begin(), end, unspent[unspent.size() - count]);
        if (static_cast<std::size_t>(end - begin) > count) continue;
        missing.erase(begin, end);
        unspent.resize(unspent.size() - count);
        break;
      }
    }
    return missing;
  }

 private:
  static constexpr std::size_t kMostSolvedAtOnce = 256;

  struct Sum {
    std::uint32_t packet = 0;
    std::uint32_t first = 0;
    std::uint32_t last = 0;
  };

  std::vector<std::uint32_t> manifests_;
  std::vector<Sum> sums_;
};

}  // namespace kestrel::lab::check
