// The spells in which one terminal lost 90% or more of its packets.
#pragma once

#include <algorithm>
#include <vector>

#include "lab/bench/recording/run_clock.h"

namespace kestrel::lab::check {

class Deafness {
 public:
  /// Call in order of time.
  void note(recording::Time at, bool deaf) {
    const bool was_deaf = !spells_.empty() && spells_.back().to == recording::Time::max();
    if (deaf && !was_deaf) spells_.push_back({at});
    if (!deaf && was_deaf) spells_.back().to = at;
  }

  [[nodiscard]] Duration between(recording::Time from, recording::Time to) const {
    Duration total{};
    for (auto spell = std::ranges::upper_bound(spells_, from, {}, &DeafSpell::to);
         spell != spells_.end() && spell->from < to; ++spell) {
      total += std::min(spell->to, to) - std::max(spell->from, from);
    }
    return total;
  }

 private:
  struct DeafSpell {
    recording::Time from;
    recording::Time to = recording::Time::max();
  };

  std::vector<DeafSpell> spells_;
};

}  // namespace kestrel::lab::check
