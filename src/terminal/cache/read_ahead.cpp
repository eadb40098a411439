#include "terminal/cache/read_ahead.h"

#include <algorithm>

namespace kestrel::core {

void ReadAhead::gather() {
  stripes_.clear();
  for (const auto& [end, scan] : scans_) stripes_.insert(scan.stripes.begin(), scan.stripes.end());
}

void ReadAhead::follow(const KeyRange& range, Reach reach, const PageCache& pages,
                       const live_code::Table& table) {
  constexpr std::size_t kMostScans = 16;
  Scan scan{.symbols_left = std::size_t{table.stripes()} * table.shape().symbols()};
  scan.fetched_below = scan.symbols_left - scan.symbols_left / 8;
  std::set<std::uint32_t> seen;
  std::size_t records = 0;
  for (std::optional<std::string> key = range.lower;
       key && range.contains(*key) && records < reach.records;) {
    const std::optional<PageNumber> page = pages.page_for(*key);
    if (!page) break;
    const auto [first, end] = table.stripes_of(*page);
    for (std::uint32_t stripe = first; stripe < end; ++stripe) {
      if (seen.insert(stripe).second) scan.stripes.push_back(stripe);
    }
    records += table.slots_of(*page);
    if (records <= reach.piece && !scan.stripes.empty()) scan.of_piece = scan.stripes.size() - 1;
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

std::uint32_t ReadAhead::take_least_useful(Scan& scan) {
  if (scan.of_piece > 0 && scan.symbols_left < scan.fetched_below) {
    --scan.of_piece;
    std::ranges::rotate(scan.stripes, scan.stripes.begin() + 1);
  }
  const std::uint32_t stripe = scan.stripes.back();
  scan.stripes.pop_back();
  return stripe;
}

std::optional<std::uint32_t> ReadAhead::shorten() {
  while (!scans_.empty()) {
    const auto longest =
        std::ranges::max_element(scans_, {}, [](const auto& scan) { return scan.second.stripes.size(); });
    const std::uint32_t stripe = take_least_useful(longest->second);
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
