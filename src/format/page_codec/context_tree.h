// A learned decision tree that goes from what is already known to the probabilities of the next symbol.
#pragma once

#include "format/page_codec/symbol_table.h"

namespace kestrel::page_codec {

/// Where a trait lies, counted from the start of the current row's traits. Earlier rows are negative.
using TraitOffset = std::int16_t;

struct ContextTree {
  struct Node {
    TraitOffset trait = 0;
    std::uint8_t threshold = 0;
    bool is_leaf = true;
    std::uint32_t next =
        0;  ///< The leaf, or the child for traits up to the threshold. Its sibling follows it.
  };

  struct Leaf {
    SymbolTable table;
    std::uint8_t choice = 0;  ///< Which of several ways to spell a value is used here.
  };

  [[nodiscard]] const Leaf& find(const std::uint8_t* traits) const {
    const Node* node = nodes.data();
    while (!node->is_leaf) node = &nodes[node->next + (traits[node->trait] > node->threshold ? 1 : 0)];
    return leaves[node->next];
  }

  [[nodiscard]] std::size_t heap_bytes() const;

  std::vector<Node> nodes = {Node()};
  std::vector<Leaf> leaves = {Leaf()};
  SymbolTable
      fallback;  ///< For a symbol that escapes its leaf. One that escapes this too is spelled in bits.
};

void write_tree(Writer& out, const ContextTree& tree);
/// Accepts only choices below `choices`. Throws FormatError.
ContextTree read_tree(Reader& in, std::size_t choices, const std::function<TraitOffset()>& read_trait);

}  // namespace kestrel::page_codec
