// A learned decision tree that goes from what is already known to the probabilities of the next symbol.
#pragma once

#include <bit>

#include "format/page_codec/lanes.h"
#include "format/page_codec/symbol_table.h"

namespace kestrel::page_codec {

/// Where a trait lies, counted from the start of the current row's traits. Earlier rows are negative.
using TraitOffset = std::int16_t;

class ContextTree {
 public:
  static constexpr std::size_t kMaxLeaves = 64;

  struct Node {
    TraitOffset trait = 0;
    std::uint8_t threshold = 0;
    bool is_leaf = true;
    /// The leaf, or the child for traits up to the threshold. Its sibling follows it.
    std::uint16_t next = 0;
  };

  struct Leaf {
    [[no_unique_address]] SymbolTable table;
    std::uint8_t choice = 0;  ///< Which of several ways to spell a value is used here.
  };

  ContextTree() = default;
  /// Children come after their parents. There are at most kMaxLeaves leaves.
  ContextTree(std::vector<Node> nodes, std::vector<Leaf> all_leaves);

  /// Each trait rules out some leaves, and one is left. Unlike a walk down the tree, no load waits for
  /// another trait, and no branch depends on the data.
  template <std::size_t Width>
  [[nodiscard]] const Leaf& find(const Lanes<std::uint8_t, Width>* traits, std::size_t lane) const {
    LeafSet possible = ~LeafSet{0};
    for (const Sieve& sieve : sieves_) possible &= leaf_sets_[sieve.sets[traits[sieve.trait][lane]]];
    return leaves[std::countr_zero(possible)];
  }

  /// Finds the place of every lane's leaf. It puts every question to all lanes, from the bottom of the tree
  /// up.
  template <std::size_t Width>
  void find_all(const Lanes<std::uint8_t, Width>* traits, Lanes<std::uint8_t, Width>& places) const {
    std::array<Lanes<std::uint8_t, Width>, 2 * kMaxLeaves - 1> answers;
    const std::size_t leaf_count = leaves.size();
    for (std::size_t leaf = 0; leaf < leaf_count; ++leaf) fill(answers[leaf], leaf);
    auto* answer = &answers[leaf_count - 1];
    for (const Question question : questions_) {
      ++answer;
      each_lane<Width>([&](std::size_t lane) {
        const std::uint8_t low = answers[question.low][lane];
        const std::uint8_t high = answers[question.high][lane];
        (*answer)[lane] = traits[question.trait][lane] > question.threshold ? high : low;
      });
    }
    copy(*answer, places);
  }

  /// Whether any node asks about a trait from `first` to `last`.
  [[nodiscard]] bool asks(TraitOffset first, TraitOffset last) const;
  [[nodiscard]] const std::vector<Node>& nodes() const { return nodes_; }
  [[nodiscard]] std::size_t heap_bytes() const;

  std::vector<Leaf> leaves = {Leaf()};
  /// For a symbol that escapes its leaf. One that escapes this too is spelled in bits.
  SymbolTable fallback;

 private:
  using LeafSet = std::uint64_t;

  /// All the questions about one trait.
  struct Sieve {
    TraitOffset trait = 0;
    std::array<std::uint8_t, 256> sets{};  ///< For each of its values, which of `leaf_sets_` is left.
  };

  /// A node that is not a leaf. Its children are counted through the leaves and then the questions.
  struct Question {
    TraitOffset trait = 0;
    std::uint8_t threshold = 0;
    std::uint8_t low = 0;
    std::uint8_t high = 0;
  };

  void add_sieve(TraitOffset trait, std::span<const LeafSet> below);

  std::vector<Question> questions_;  ///< Children come before their parents.
  std::vector<Sieve> sieves_;
  std::vector<LeafSet> leaf_sets_;
  std::vector<Node> nodes_ = {Node()};
};

void write_tree(Writer& out, const ContextTree& tree);
/// Accepts only choices below `choices`. Throws FormatError.
ContextTree read_tree(Reader& in, std::size_t choices, const std::function<TraitOffset()>& read_trait);

}  // namespace kestrel::page_codec
