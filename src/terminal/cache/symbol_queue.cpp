#include "terminal/cache/symbol_queue.h"

#include <algorithm>

namespace kestrel::core {

void SymbolQueue::take(const live_code::Symbol& symbol) {
  if (symbol.table != table_) {
    if (symbol.version < latest_) return;
    *this = {};
    table_ = symbol.table;
  }
  latest_ = std::max(latest_, symbol.version);
  if (symbol.stripe >= stripes_.size()) stripes_.resize(symbol.stripe + 1);
  std::vector<Held>& held = stripes_[symbol.stripe];
  auto place = held.end();
  while (place != held.begin() && place[-1].version > symbol.version) --place;
  held.insert(place, {symbol.version, symbol.index, {symbol.bytes.begin(), symbol.bytes.end()}});
  constexpr std::size_t kHeapOverhead = 24;
  const std::size_t bytes = symbol.bytes.size() + sizeof(Held) + kHeapOverhead;
  bytes_by_version_[symbol.version] += bytes;
  bytes_ += bytes;
}

std::span<const SymbolQueue::Held> SymbolQueue::of_stripe(std::size_t stripe) const {
  return stripe < stripes_.size() ? stripes_[stripe] : std::span<const Held>();
}

Version SymbolQueue::version_after(std::size_t bytes) const {
  for (const auto& [version, size] : bytes_by_version_) {
    if (size >= bytes) return version;
    bytes -= size;
  }
  return latest_;
}

void SymbolQueue::drop_before(Version version) {
  if (oldest() >= version) return;
  for (; oldest() < version; bytes_by_version_.erase(bytes_by_version_.begin()))
    bytes_ -= bytes_by_version_.begin()->second;
  for (std::vector<Held>& held : stripes_)
    held.erase(held.begin(),
               std::ranges::find_if(held, [&](const Held& each) { return each.version >= version; }));
  if (empty()) stripes_.clear();
}

}  // namespace kestrel::core
