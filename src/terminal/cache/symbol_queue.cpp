#include "terminal/cache/symbol_queue.h"

#include <algorithm>
#include <utility>

namespace kestrel::core {
namespace {

constexpr std::size_t kSymbolsInBlock = 8;

}  // namespace

void SymbolQueue::take(const live_code::Symbol& symbol) {
  if (symbol.table != table_) {
    if (symbol.version < latest_) return;
    *this = {};
    table_ = symbol.table;
  }
  if (symbol.version < floor_) return;
  if (empty()) symbol_bytes_ = symbol.bytes.size();
  if (symbol.bytes.size() != symbol_bytes_) throw FormatError("a table's symbols differ in size");
  latest_ = std::max(latest_, symbol.version);

  const std::uint64_t number = first_ + size();
  if (symbol.stripe >= stripes_.size()) stripes_.resize(symbol.stripe + 1);
  Stripe& stripe = stripes_[symbol.stripe];
  const auto since_last = static_cast<std::uint32_t>(number - std::exchange(stripe.latest, number));
  ++stripe.count;
  stripe.symbols.set(symbol.index);
  headings_.push_back({symbol.version, since_last, symbol.stripe, symbol.index});
  if (number % kSymbolsInBlock == 0) blocks_.emplace_back().reserve(kSymbolsInBlock * symbol_bytes_);
  Writer(blocks_.back()).raw(symbol.bytes);
  while (!oldest_.empty() && oldest_.back() > symbol.version) oldest_.pop_back();
  oldest_.push_back(symbol.version);
}

live_code::Symbol SymbolQueue::at(std::uint64_t number) const {
  const Heading& held = heading(number);
  const ByteView block = blocks_[number / kSymbolsInBlock - first_ / kSymbolsInBlock];
  return {table_, held.version, held.stripe, held.index,
          block.subspan(number % kSymbolsInBlock * symbol_bytes_, symbol_bytes_)};
}

void SymbolQueue::pop_one() {
  const Heading gone = headings_.front();
  headings_.pop_front();
  if (oldest_.front() == gone.version) oldest_.pop_front();
  if (++first_ % kSymbolsInBlock == 0) blocks_.pop_front();
  Stripe& stripe = stripes_[gone.stripe];
  const bool has_repeats = stripe.count-- > stripe.symbols.count();
  stripe.symbols[gone.index] = has_repeats && search(gone.stripe, [&](const live_code::Symbol& later) {
                                 return later.index == gone.index;
                               });
  if (!empty()) return;
  first_ = 0;
  blocks_.clear();
  stripes_.clear();
}

void SymbolQueue::pop() {
  pop_one();
  drop_before(floor_);
}

void SymbolQueue::drop_before(Version version) {
  floor_ = std::max(floor_, version);
  while (!empty() && headings_.front().version < floor_) pop_one();
}

std::size_t SymbolQueue::memory_bytes() const {
  constexpr std::size_t kHeapOverhead = 16;
  return blocks_.size() * (kSymbolsInBlock * symbol_bytes_ + sizeof(Bytes) + kHeapOverhead) +
         size() * sizeof(Heading) + oldest_.size() * sizeof(Version) + std::span(stripes_).size_bytes();
}

}  // namespace kestrel::core
