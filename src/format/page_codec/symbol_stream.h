// Entropy coding by rANS (Duda's asymmetric numeral systems): symbols, and plain bits in the same stream.
#pragma once

#include "format/bits/bit_stream.h"
#include "format/page_codec/examples.h"

namespace kestrel::page_codec {

/// The state gives and takes this many bits at once.
inline constexpr unsigned kWordBits = 32;
/// The coder's state stays at or above this, once it has grown to it from zero.
inline constexpr std::uint64_t kLeastState = std::uint64_t{1} << kWordBits;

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
    ++symbol_count_;
    const ContextTree::Leaf& leaf = tree.find(traits);
    const Spelling spelling = spell(leaf.choice);
    if (!add(leaf.table, spelling.symbol) && !add(tree.fallback, spelling.symbol)) {
      bits(spelling.symbol, kSymbolBits);
    }
    bits(spelling.bits, spelling.bit_count);
    return spelling;
  }

  void put(const ContextTree& tree, const std::uint8_t* traits, std::size_t symbol) {
    choose(tree, traits, [symbol](std::size_t) { return Spelling{static_cast<Symbol>(symbol)}; });
  }

  /// `number` fits in `count` bits, of which there are at most 64.
  void bits(std::uint64_t number, unsigned count) {
    for (; count != 0; count -= std::min(count, kWordBits), number >>= kWordBits) {
      steps_.push_back(
          {static_cast<std::uint32_t>(number), 1, static_cast<std::uint8_t>(std::min(count, kWordBits))});
    }
  }
  void raw(std::string_view bytes);

  void reserve(std::size_t symbols) { steps_.reserve(symbols); }
  [[nodiscard]] Bytes finish() const;

  /// All that has been written, give or take the byte that finish() adds.
  [[nodiscard]] double bit_count();
  /// A decoder's time goes mostly with this.
  [[nodiscard]] std::size_t symbol_count() const { return symbol_count_; }

 private:
  /// A share of the range from 0 to 2 ^ `precision`.
  struct Step {
    std::uint32_t start;
    std::uint16_t size;
    std::uint8_t precision;
  };

  bool add(const SymbolTable& table, Symbol symbol) {
    const Share share = table.share_of(symbol);
    steps_.push_back({share.start, share.size, kProbabilityBits});
    return share.symbol != kEscape;
  }

  std::span<Examples> examples_;
  std::vector<Step> steps_;
  std::size_t symbol_count_ = 0;
  std::size_t counted_steps_ = 0;
  double counted_bits_ = 0;
};

/// Any bytes give some symbols, and never run out.
class SymbolReader {
 public:
  explicit SymbolReader(ByteView bytes);

  Symbol get(const ContextTree& tree, const ContextTree::Leaf& leaf) {
    Symbol symbol = take(leaf.table);
    if (symbol != kEscape) [[likely]]
      return symbol;
    symbol = take(tree.fallback);
    return symbol != kEscape ? symbol : static_cast<Symbol>(few_bits(kSymbolBits));
  }

  Symbol get(const ContextTree& tree, const std::uint8_t* traits) { return get(tree, tree.find(traits)); }

  std::uint64_t bits(unsigned count) {
    if (count <= kWordBits) [[likely]]
      return few_bits(count);
    const std::uint64_t low = few_bits(kWordBits);
    return low | few_bits(count - kWordBits) << kWordBits;
  }
  void raw(std::span<char> out);

 private:
  Symbol take(const SymbolTable& table) {
    const auto point = static_cast<std::uint32_t>(state_ % kCertainty);
    const Share share = table.share_at(point);
    refill(share.size * (state_ / kCertainty) + point - share.start);
    return share.symbol;
  }

  std::uint64_t few_bits(unsigned count) {
    const std::uint64_t number = bits::low_bits(state_, count);
    refill(state_ >> count);
    return number;
  }

  /// Without a branch, since no processor can tell when a word is due.
  void refill(std::uint64_t state) {
    std::uint32_t word = 0;
    std::memcpy(&word, next_, sizeof word);
    const std::uint64_t due = 0 - static_cast<std::uint64_t>(state < (next_ != end_ ? kLeastState : 0));
    state_ = state ^ ((state ^ (state << kWordBits | word)) & due);
    next_ += sizeof word & due;
  }

  const std::uint8_t* next_;
  const std::uint8_t* end_;  ///< A word can be read there too.
  std::uint64_t state_ = 0;
};

}  // namespace kestrel::page_codec
