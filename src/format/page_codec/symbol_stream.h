// Entropy coding: symbols by rANS (Duda's asymmetric numeral systems), and plain bits beside them.
#pragma once

#include "format/bits/bit_stream.h"
#include "format/page_codec/examples.h"

namespace kestrel::page_codec {

/// The coder's state stays at or above this, once it has grown to it from zero.
inline constexpr std::uint64_t kLeastState = std::uint64_t{1} << 32U;

class SymbolWriter {
 public:
  /// Adds to `examples` whatever is written with their trees.
  explicit SymbolWriter(std::span<Examples> examples = {}) : examples_(examples) {}

  /// Writes what `spell` gives for the choice of the leaf that the traits lead to, and returns it.
  template <typename Spell>
  Spelling choose(const ContextTree& tree, const std::uint8_t* traits, const Spell& spell) {
    for (Examples& examples : examples_) {
      if (examples.tree == &tree) examples.add(traits, spell);
    }
    const ContextTree::Leaf& leaf = tree.find(traits);
    const Spelling spelling = spell(leaf.choice);
    if (!add(leaf.table, spelling.symbol) && !add(tree.fallback, spelling.symbol)) {
      plain.bits(spelling.symbol, kSymbolBits);
    }
    plain.bits(spelling.bits, spelling.bit_count);
    return spelling;
  }

  void put(const ContextTree& tree, const std::uint8_t* traits, std::size_t symbol) {
    choose(tree, traits, [symbol](std::size_t) { return Spelling{static_cast<Symbol>(symbol)}; });
  }

  void reserve(std::size_t symbols) { shares_.reserve(symbols); }
  [[nodiscard]] Bytes finish() const;

  /// All that has been written, give or take the few bytes that finish() adds.
  [[nodiscard]] double bit_count() const;

  bits::BitWriter plain;

 private:
  bool add(const SymbolTable& table, Symbol symbol) {
    return shares_.emplace_back(table.share_of(symbol)).symbol != kEscape;
  }

  std::span<Examples> examples_;
  std::vector<Share> shares_;
};

/// Any bytes give some symbols or a FormatError.
class SymbolReader {
 public:
  explicit SymbolReader(Reader in);

  Symbol get(const ContextTree& tree, const ContextTree::Leaf& leaf) {
    Symbol symbol = take(leaf.table);
    if (symbol != kEscape) [[likely]]
      return symbol;
    symbol = take(tree.fallback);
    return symbol != kEscape ? symbol : static_cast<Symbol>(plain.bits(kSymbolBits));
  }

  Symbol get(const ContextTree& tree, const std::uint8_t* traits) { return get(tree, tree.find(traits)); }

 private:
  Symbol take(const SymbolTable& table) {
    const auto point = static_cast<std::uint32_t>(state_ % kCertainty);
    const Share share = table.share_at(point);
    state_ = share.size * (state_ / kCertainty) + point - share.start;
    if (state_ < kLeastState && !words_.empty()) {
      std::uint32_t word = 0;
      std::memcpy(&word, words_.data(), sizeof word);
      words_ = words_.subspan(sizeof word);
      state_ = state_ << 32U | word;
    }
    return share.symbol;
  }

  ByteView words_;
  std::uint64_t state_ = 0;

 public:
  bits::BitReader plain;
};

}  // namespace kestrel::page_codec
