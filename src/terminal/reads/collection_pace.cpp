#include "terminal/reads/collection_pace.h"

#include <algorithm>
#include <cmath>

namespace kestrel::core {
namespace {

constexpr double kWorstLoss = 0.99;
// A pace is not judged from fewer records than this, or from less of a turn.
constexpr std::size_t kFewestForPace = 8;
constexpr double kLeastTurnsForPace = 0.1;
constexpr double kSlowestPace = 2.0 / 3;

}  // namespace

void CollectionPace::note(std::size_t missing, FeedTime now) {
  const bool none_had_come = missing_ == most_missing_;
  if (none_had_come || missing > missing_) {
    missing_at_first_ = missing;
    first_ = now;
  }
  most_missing_ = std::max(most_missing_, missing);
  missing_ = missing;
  noted_ = now;
}

double CollectionPace::turns_until(std::size_t missing, double loss) const {
  // The halves make n records cut a turn into n + 1 equal waits.
  const double left = (static_cast<double>(missing) + 0.5) / static_cast<double>(most_missing_ + 1);
  loss = std::min(loss, kWorstLoss);
  const double whole_turns = left < loss ? std::floor(std::log(left) / std::log(loss)) : 0;
  return whole_turns + (1 - left / std::pow(loss, whole_turns)) / (1 - loss);
}

double CollectionPace::turns_left(double loss) const {
  return turns_until(0, loss) - turns_until(missing_, loss);
}

bool CollectionPace::keeps_up_with(Duration period, double loss) const {
  const double turns = seconds(noted_ - first_) / seconds(period);
  return missing_ + kFewestForPace <= missing_at_first_ && turns >= kLeastTurnsForPace &&
         turns_until(missing_, loss) - turns_until(missing_at_first_, loss) >= kSlowestPace * turns;
}

}  // namespace kestrel::core
