// Entropy coding by rANS (Duda's asymmetric numeral systems): symbols, and plain bits in the same stream.
#pragma once

#include "format/bits/bit_stream.h"
#include "format/page_codec/examples.h"

namespace kestrel::page_codec {

/// The state gives and takes this many bits at once.
inline constexpr unsigned kWordBits = 32;
inline constexpr std::size_t kWordBytes = kWordBits / 8;
/// The coder's state stays at or above this, once it has grown to it from zero.
inline constexpr std::uint64_t kLeastState = std::uint64_t{1} << kWordBits;

/// A share of the range from 0 to 2 ^ `precision`, for the stream of one lane.
struct Step {
  std::uint32_t start;
  std::uint16_t size;
  std::uint8_t precision;
  std::uint8_t lane;
};

/// Gathers steps one at a time. Cells are written a column at a time, and read a row at a time.
class SymbolWriter {
 public:
  /// Adds to `examples` whatever is written with their trees.
  explicit SymbolWriter(std::span<Examples> examples = {}) : examples_(examples) {}

  /// What follows goes to this lane's stream.
  void turn_to(std::size_t lane) { lane_ = static_cast<std::uint8_t>(lane); }

  void spell_symbol(const ContextTree& tree, const ContextTree::Leaf& leaf, Symbol symbol) {
    if (!add(leaf.table, symbol) && !add(tree.fallback, symbol)) bits(symbol, kSymbolBits);
  }

  /// Writes what `spell` gives for the choice of the leaf that the traits lead to, and returns it.
  template <typename Spell>
  Spelling choose(const ContextTree& tree, const Lanes<std::uint8_t, 1>* traits, const Spell& spell) {
    for (Examples& examples : examples_) {
      if (examples.tree == &tree) examples.add(traits, spell);
    }
    ++symbol_count_;
    const ContextTree::Leaf& leaf = tree.find(traits, 0);
    const Spelling spelling = spell(leaf.choice);
    spell_symbol(tree, leaf, spelling.symbol);
    bits(spelling.bits, spelling.bit_count);
    return spelling;
  }

  void put(const ContextTree& tree, const Lanes<std::uint8_t, 1>* traits, std::size_t symbol) {
    choose(tree, traits, [symbol](std::size_t) { return Spelling{static_cast<Symbol>(symbol)}; });
  }

  /// `number` fits in `count` bits, of which there are at most 64.
  void bits(std::uint64_t number, unsigned count) {
    for (; count != 0; count -= std::min(count, kWordBits), number >>= kWordBits) {
      steps_.push_back({static_cast<std::uint32_t>(number), 1,
                        static_cast<std::uint8_t>(std::min(count, kWordBits)), lane_});
    }
  }
  void raw(std::string_view bytes);

  void end_cell() { cell_ends_.push_back(static_cast<std::uint32_t>(steps_.size())); }
  /// Forgets all cells, and keeps the storage.
  void clear() {
    steps_.clear();
    cell_ends_.resize(1);
  }
  [[nodiscard]] std::span<const Step> steps() const { return steps_; }
  [[nodiscard]] std::size_t cell_count() const { return cell_ends_.size() - 1; }
  [[nodiscard]] std::span<const Step> steps_of(std::size_t cell) const {
    return {steps_.data() + cell_ends_[cell], steps_.data() + cell_ends_[cell + 1]};
  }
  /// The stream of a writer that has kept to the first lane. Every step must lie in a cell.
  [[nodiscard]] Bytes finish(std::size_t columns) const;

  /// All that has been written, give or take the byte that finish() adds.
  [[nodiscard]] double bit_count();
  /// A decoder's time goes mostly with this.
  [[nodiscard]] std::size_t symbol_count() const { return symbol_count_; }

 private:
  bool add(const SymbolTable& table, Symbol symbol) {
    const Share share = table.share_of(symbol);
    steps_.push_back({static_cast<std::uint32_t>(share.start()), static_cast<std::uint16_t>(share.size()),
                      kProbabilityBits, lane_});
    return share.symbol() != kEscape;
  }

  std::span<Examples> examples_;
  std::vector<Step> steps_;
  std::vector<std::uint32_t> cell_ends_ = {0};
  std::uint8_t lane_ = 0;
  std::size_t symbol_count_ = 0;
  std::size_t counted_steps_ = 0;
  double counted_bits_ = 0;
};

}  // namespace kestrel::page_codec
