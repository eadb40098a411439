// Which records change, and which are read.
#pragma once

#include <numeric>
#include <set>
#include <vector>

#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {

/// Ranks records at random. The busiest 1% get 22% of the updates, and the busiest 10% get 46%.
class Activity {
 public:
  Activity(Random& random, std::size_t records) : by_rank_(records), interest_(records) {
    std::iota(by_rank_.begin(), by_rank_.end(), 0);
    for (std::size_t left = records; left > 1; --left)
      std::swap(by_rank_[left - 1], by_rank_[random.below(left)]);
    for (std::size_t rank = 0; rank < records; ++rank) {
      const double busyness = std::cbrt(static_cast<double>(records) / static_cast<double>(rank + 1));
      interest_[by_rank_[rank]] = random.log_normal(busyness, kInterestSpread);
    }
  }

  std::size_t next_updated(Random& random) const {
    const double draw = random.unit();
    return by_rank_[static_cast<std::size_t>(draw * draw * draw * static_cast<double>(by_rank_.size()))];
  }

  std::set<std::size_t> several_updated(Random& random, std::size_t count) const {
    std::set<std::size_t> chosen;
    while (chosen.size() < count) chosen.insert(next_updated(random));
    return chosen;
  }

  /// Only loosely tied to the rank. One record in 200 has about half of all the interest.
  [[nodiscard]] double interest(std::size_t record) const { return interest_[record]; }

 private:
  static constexpr double kInterestSpread = 2.5;

  std::vector<std::size_t> by_rank_;
  std::vector<double> interest_;
};

}  // namespace kestrel::lab::generate
