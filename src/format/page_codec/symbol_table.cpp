#include "format/page_codec/symbol_table.h"

#include <algorithm>
#include <numeric>

namespace kestrel::page_codec {

SymbolTable::SymbolTable(const SymbolCounts& counts, std::uint32_t escape_parts) {
  // Symbols seen once tell how often a new one comes (Good and Turing).
  const std::uint64_t unseen = std::ranges::count(counts, 1U) / 2 + 1;
  const std::uint64_t total = std::accumulate(counts.begin(), counts.end(), unseen);
  const std::uint64_t seen = counts.size() - std::ranges::count(counts, 0U);
  const std::uint64_t spare = kCertainty - seen - kCertainty / escape_parts;
  std::uint64_t counted = 0;
  const auto used = [&] { return static_cast<std::uint16_t>(counted * spare / total + entries_.size()); };
  for (std::size_t symbol = 0; symbol < counts.size(); ++symbol) {
    if (counts[symbol] == 0) continue;
    entries_.push_back({static_cast<Symbol>(symbol), used()});
    counted += counts[symbol];
  }
  finish(used());
}

SymbolTable::SymbolTable(Reader& in) {
  std::size_t used = 0;
  std::size_t next_symbol = 0;
  for (auto left = in.bounded(kAlphabetSize); left > 0; --left) {
    const std::size_t symbol = next_symbol + in.bounded(kAlphabetSize);
    entries_.push_back({static_cast<Symbol>(symbol), static_cast<std::uint16_t>(used)});
    used += in.bounded(kCertainty) + 1;
    if (symbol >= kAlphabetSize || used >= kCertainty) throw FormatError("a symbol table overflows");
    next_symbol = symbol + 1;
  }
  finish(used);
}

void SymbolTable::write(Writer& out) const {
  out.varint(entries_.size() - 2);
  std::size_t next_symbol = 0;
  for (const Entry* entry = entries_.data(); entry->symbol != kEscape; ++entry) {
    out.varint(entry->symbol - next_symbol);
    out.varint(share(entry).size - 1);
    next_symbol = entry->symbol + 1;
  }
}

void SymbolTable::finish(std::uint32_t used) {
  entries_.push_back({kEscape, static_cast<std::uint16_t>(used)});
  entries_.push_back({kEscape, kCertainty});
  entries_.shrink_to_fit();
  std::uint16_t entry = 0;
  for (std::size_t step = 0; step < kGuideSize; ++step) {
    while (entries_[entry + 1].start <= step * kGuideStep) ++entry;
    guide_[step] = entry;
  }
}

}  // namespace kestrel::page_codec
