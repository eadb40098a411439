#include "tools/loader/strayed_prices.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace kestrel::loader {
namespace {

constexpr double kFarMove = 1.5;
constexpr double kNearMove = 1.1;
constexpr std::size_t kLeastSlipped = 5;
constexpr std::size_t kLeastShuffled = 20;

bool are_within(std::int64_t one, std::int64_t other, double factor) {
  const double ratio = static_cast<double>(one) / static_cast<double>(other);
  return ratio < factor && ratio > 1 / factor;
}

bool has_moved_far(const PriceChange& change) { return !are_within(change.given, change.live, kFarMove); }

/// Nearly all that have moved far are near the feed's price for the row that lies `step` below. Rows whose
/// prices run in order are not judged, since a chain of options does move along its strikes.
bool have_slipped(std::span<const PriceChange> changes, std::ptrdiff_t step) {
  std::set<std::int64_t> prices;
  std::size_t judged = 0;
  std::size_t slipped = 0;
  for (std::size_t at = 0; at < changes.size(); ++at) {
    const std::size_t other = at + static_cast<std::size_t>(step);
    const std::size_t opposite = at - static_cast<std::size_t>(step);
    if (std::max(other, opposite) >= changes.size() || !has_moved_far(changes[at])) continue;
    const auto [least, most] = std::minmax(changes[other].live, changes[opposite].live);
    if (least <= changes[at].live && changes[at].live <= most) continue;
    ++judged;
    if (!are_within(changes[at].given, changes[other].live, kNearMove)) continue;
    ++slipped;
    prices.insert(changes[at].given);
  }
  return prices.size() >= kLeastSlipped && 4 * slipped >= 3 * judged;
}

/// In any market the dear stay dearer than the cheap. So the logarithms of the moves vary far less than those
/// of the prices, where after a shuffle they vary twice as much.
bool are_shuffled(std::span<const PriceChange> changes) {
  std::set<std::int64_t> prices;
  for (const PriceChange& change : changes) {
    if (prices.size() < kLeastShuffled) prices.insert(change.given);
  }
  if (prices.size() < kLeastShuffled ||
      3 * std::ranges::count_if(changes, has_moved_far) < std::ssize(changes) ||
      std::ranges::any_of(changes,
                          [](const PriceChange& change) { return change.live < 0 && change.given > 0; }))
    return false;
  const auto variance = [&](const auto& number) {
    double sum = 0;
    double squares = 0;
    for (const PriceChange& change : changes) {
      const double logarithm = std::log(std::abs(static_cast<double>(std::invoke(number, change))));
      sum += logarithm;
      squares += logarithm * logarithm;
    }
    return squares - sum * sum / static_cast<double>(changes.size());
  };
  return variance(&PriceChange::factor) >
         1.1 * std::max(variance(&PriceChange::live), variance(&PriceChange::given)) + 1;
}

}  // namespace

bool have_strayed(std::span<const PriceChange> changes) {
  return are_shuffled(changes) || std::ranges::any_of(std::array{-3, -2, -1, 1, 2, 3},
                                                      [&](int step) { return have_slipped(changes, step); });
}

}  // namespace kestrel::loader
