#include "format/page_codec/symbol_table.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "format/bits/bit_stream.h"

namespace kestrel::page_codec {

namespace {

// A table is written as its counts, rounded to ranks. Counts below 8 have a rank each, and then each doubling
// has 4, which wastes about a 500th of a bit on each symbol.
constexpr unsigned kMostRank = 4 * 30 + 3;
constexpr unsigned kRankOrder = 1;

constexpr std::uint64_t count_of(unsigned rank) {
  return rank < 4 ? rank : std::uint64_t{4 + rank % 4} << (rank / 4 - 1);
}

constexpr unsigned rank_of(std::uint64_t count) {
  if (count < 8) return static_cast<unsigned>(count);
  const unsigned shift = bits::width_of(count) - 3;
  return std::min(kMostRank, 4 * shift + static_cast<unsigned>(((count >> (shift - 1)) + 1) / 2));
}

Bytes spell_table(const SymbolCounts& counts, unsigned escape_bits) {
  bits::BitWriter out;
  out.golomb(counts.size() - std::ranges::count(counts, 0U), 2);
  out.bits(escape_bits, 4);
  std::int64_t last_rank = 0;
  for (std::size_t symbol = 0, next = 0; symbol < counts.size(); ++symbol) {
    if (counts[symbol] == 0) continue;
    const std::int64_t rank = rank_of(counts[symbol]);
    out.golomb(symbol - std::exchange(next, symbol + 1));
    out.golomb(zigzag(rank - std::exchange(last_rank, rank)), kRankOrder);
  }
  return {out.bytes().begin(), out.bytes().end()};
}

}  // namespace

SymbolTable::SymbolTable(const SymbolCounts& counts, unsigned escape_bits)
    : SymbolTable(spell_table(counts, escape_bits)) {}

SymbolTable::SymbolTable(Reader& in) : SymbolTable(in.sized()) {}

SymbolTable::SymbolTable(ByteView spelled) {
  if (spelled.size() > UINT16_MAX) throw FormatError("a symbol table is too long");
  const std::vector<Entry> entries = read_entries(spelled);
  std::vector<std::uint16_t> places(std::bit_ceil(2 * entries.size()));
  entries_ = static_cast<std::uint16_t>(entries.size());
  spelled_bytes_ = static_cast<std::uint16_t>(spelled.size());
  guide_shift_ = static_cast<std::uint8_t>(kProbabilityBits - std::countr_zero(places.size()));
  std::uint16_t entry = 0;
  for (std::size_t step = 0; step < places.size(); ++step) {
    while (entries[entry + 1].start <= step << guide_shift_) ++entry;
    places[step] = entry;
  }
  const auto guide_bytes = std::as_bytes(std::span(places));
  block_.resize(entries.size() + (guide_bytes.size() + spelled.size() + sizeof(Entry) - 1) / sizeof(Entry));
  std::ranges::copy(entries, block_.begin());
  auto* const after_entries = reinterpret_cast<std::byte*>(block_.data() + entries_);
  std::ranges::copy(std::as_bytes(spelled), std::ranges::copy(guide_bytes, after_entries).out);
}

std::vector<SymbolTable::Entry> SymbolTable::read_entries(ByteView spelled) {
  if (spelled.empty()) return {{kEscape, 0}, {kEscape, kCertainty}};
  std::vector<Entry> entries;
  bits::BitReader in(spelled);
  std::vector<std::uint64_t> counts(in.bounded(kAlphabetSize, 2));
  const std::uint64_t spare = kCertainty - counts.size() - (kCertainty / 2 >> in.bits(4));
  std::size_t rank = 0;
  for (std::size_t next = 0; std::uint64_t & count : counts) {
    next += in.bounded(kAlphabetSize) + 1;
    rank += unzigzag(in.golomb(kRankOrder));
    if (next > kAlphabetSize || rank > kMostRank) throw FormatError("a symbol table overflows");
    entries.push_back({static_cast<Symbol>(next - 1), 0});
    count = count_of(static_cast<unsigned>(rank));
  }
  // Symbols seen once tell how often a new one comes (Good and Turing).
  const std::uint64_t unseen = std::ranges::count(counts, 1U) / 2 + 1;
  const std::uint64_t total = std::accumulate(counts.begin(), counts.end(), unseen);
  std::uint64_t counted = 0;
  for (std::size_t entry = 0; entry < counts.size(); counted += counts[entry++])
    entries[entry].start = static_cast<std::uint16_t>(counted * spare / total + entry);
  entries.push_back({kEscape, static_cast<std::uint16_t>(counted * spare / total + counts.size())});
  entries.push_back({kEscape, kCertainty});
  return entries;
}

void SymbolTable::write(Writer& out) const {
  out.text(as_text({guide() + sizeof(std::uint16_t) * (kCertainty >> guide_shift_), spelled_bytes_}));
}

}  // namespace kestrel::page_codec
