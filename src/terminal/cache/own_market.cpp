#include "terminal/cache/own_market.h"

namespace kestrel::core {
namespace {

/// Favouring a sixth of the market makes a scattered read wait up to a fifth longer. Reads that range more
/// widely get no favour.
constexpr std::size_t kMostFavouredDivisor = 6;

}  // namespace

void OwnMarket::note_read(std::span<const std::string> keys) {
  // A look at one record says nothing of a desk's market, and keys cannot be placed without their pages.
  if (keys.size() < 2 || !pages_.page_for(keys.front())) return;
  for (auto& touches : touches_) touches <<= 1;
  for (const std::string& key : keys) touches_[stretch_of(key)].set(0);
  for (std::size_t stretch = 0; stretch < kStretches; ++stretch)
    favoured_[stretch] = touches_[stretch].count() > 1;
  if (favoured_.count() > kStretches / kMostFavouredDivisor) favoured_.reset();
}

OwnMarket::Claim OwnMarket::claim_of(PageNumber page) const {
  if ((kept_prefixes_.empty() && favoured_.none()) ||
      pages_.table(kKeyGroup).find(record_id(page, 0)) == nullptr)
    return Claim::kNone;
  const KeyRange range = pages_.range_of(page);
  const auto overlaps = [&](const std::string& prefix) {
    return range.contains(prefix) || range.lower.starts_with(prefix);
  };
  if (std::ranges::any_of(kept_prefixes_, overlaps)) return Claim::kKept;
  return favoured_[stretch_of(range.lower)] ? Claim::kRead : Claim::kNone;
}

}  // namespace kestrel::core
