#include "terminal/cache/next_airing.h"

#include <cmath>
#include <map>

namespace kestrel::core {
namespace {

constexpr PageNumber kFarthestNeighbour = 4;
/// Of a turn.
constexpr double kMostDisagreement = 1.0 / 16;
constexpr double kWorstLoss = 0.99;

/// The nearest usable slices before and after a record. Either may be null.
std::pair<const CachedPage*, const CachedPage*> neighbours_of(const PageTable& table, RecordId id) {
  const CachedPage* before = nullptr;
  const PageNumber first = page_of(id) - std::min(page_of(id), kFarthestNeighbour);
  for (PageNumber page = first; page <= page_of(id) + kFarthestNeighbour; ++page) {
    for (const CachedPage& cached : table.overlapping(page)) {
      if (cached.suspect) continue;
      if (record_id(page, cached.first_slot) > id) return {before, &cached};
      before = &cached;
    }
  }
  return {before, nullptr};
}

}  // namespace

void DiskClock::aired(Version version, const CachedPage* old, double period) {
  latest_ = version;
  if (old == nullptr || period <= 0) return;
  const double share = (static_cast<double>(version) - static_cast<double>(old->version)) / period;
  // Otherwise an airing was lost, or the slice was coded afresh here.
  if (std::abs(share - 1) < 0.25) real_share_ += (share - real_share_) / 16;
}

double DiskClock::until_next(const CachedPage& cached, double period) const {
  const auto age = static_cast<double>(latest_ - std::min<Version>(latest_, cached.version));
  return real_share_ - std::fmod(age / period, real_share_);
}

std::optional<std::vector<double>> next_airings(const PageTable& table, std::span<const RecordId> ids,
                                                const DiskClock& clock, double period) {
  std::map<const CachedPage*, double> gaps;
  for (const RecordId id : ids) {
    const auto [before, after] = neighbours_of(table, id);
    if (before == nullptr || after == nullptr) return std::nullopt;
    const auto [early, late] =
        std::minmax({clock.until_next(*before, period), clock.until_next(*after, period)});
    if (late - early > kMostDisagreement) return std::nullopt;
    gaps[before] = late;
  }
  std::vector<double> airings;
  for (const auto& [before, airing] : gaps) airings.push_back(airing);
  return airings;
}

double turns_until_all_come(std::vector<double> next_airings, double loss) {
  if (next_airings.empty()) return 0;
  std::ranges::sort(next_airings);
  loss = std::min(loss, kWorstLoss);
  const auto count = static_cast<double>(next_airings.size());
  // In each turn, those that have aired again are likelier to have come than the rest.
  for (double turn = 0;; ++turn) {
    for (std::size_t aired = 1; aired <= next_airings.size(); ++aired) {
      const auto again = static_cast<double>(aired);
      const double chance =
          std::pow(1 - std::pow(loss, turn + 1), again) * std::pow(1 - std::pow(loss, turn), count - again);
      if (chance >= 0.5) return turn + next_airings[aired - 1];
    }
  }
}

}  // namespace kestrel::core
