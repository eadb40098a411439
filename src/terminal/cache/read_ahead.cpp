#include "terminal/cache/read_ahead.h"

#include <algorithm>

namespace kestrel::core {

void ReadAhead::gather() {
  stripes_.clear();
  for (const auto& [end, scan] : scans_) stripes_.insert(scan.stripes.begin(), scan.stripes.end());
}

void ReadAhead::follow(const KeyRange& range, std::size_t records, const PageCache& pages,
                       const live_code::Table& table) {
  constexpr std::size_t kMostScans = 16;
  Scan scan{.symbols_left = std::size_t{table.stripes()} * table.shape().symbols()};
  std::set<std::uint32_t> seen;
  for (std::optional<std::string> key = range.lower; key && range.contains(*key) && records > 0;) {
    const std::optional<PageNumber> page = pages.page_for(*key);
    if (!page) break;
    const auto [first, end] = table.stripes_of(*page);
    for (std::uint32_t stripe = first; stripe < end; ++stripe) {
      if (seen.insert(stripe).second) scan.stripes.push_back(stripe);
    }
    records -= std::min(records, table.slots_of(*page));
    key = pages.range_of(*page).upper;
  }
  scans_.erase(range.upper);
  if (!scan.stripes.empty() && scans_.size() < kMostScans) scans_.emplace(range.upper, std::move(scan));
  gather();
}

void ReadAhead::count_symbol() {
  for (auto& [end, scan] : scans_) --scan.symbols_left;
  if (std::erase_if(scans_, [](const auto& scan) { return scan.second.symbols_left == 0; }) > 0) gather();
}

std::optional<std::uint32_t> ReadAhead::shorten() {
  while (!scans_.empty()) {
    const auto longest =
        std::ranges::max_element(scans_, {}, [](const auto& scan) { return scan.second.stripes.size(); });
    const std::uint32_t stripe = longest->second.stripes.back();
    longest->second.stripes.pop_back();
    if (longest->second.stripes.empty()) scans_.erase(longest);
    const auto needs_it = [&](const auto& scan) {
      return std::ranges::count(scan.second.stripes, stripe) > 0;
    };
    if (std::ranges::any_of(scans_, needs_it)) continue;
    stripes_.erase(stripe);
    return stripe;
  }
  return std::nullopt;
}

}  // namespace kestrel::core
