#include "format/page_codec/context_tree.h"

#include <algorithm>

namespace kestrel::page_codec {

ContextTree::ContextTree(std::vector<Node> nodes, std::vector<Leaf> all_leaves)
    : leaves(std::move(all_leaves)), nodes_(std::move(nodes)) {
  std::vector<LeafSet> below(nodes_.size());
  std::vector<std::uint8_t> places(nodes_.size());
  questions_.reserve(nodes_.size() / 2);
  for (std::size_t at = nodes_.size(); at-- > 0;) {
    const Node& node = nodes_[at];
    below[at] = node.is_leaf ? LeafSet{1} << node.next : below[node.next] | below[node.next + 1];
    places[at] = static_cast<std::uint8_t>(node.is_leaf ? node.next : leaves.size() + questions_.size());
    if (!node.is_leaf)
      questions_.push_back({node.trait, node.threshold, places[node.next], places[node.next + 1]});
  }
  for (const Node& node : nodes_) {
    if (!node.is_leaf && std::ranges::count(sieves_, node.trait, &Sieve::trait) == 0)
      add_sieve(node.trait, below);
  }
  sieves_.shrink_to_fit();
  leaf_sets_.shrink_to_fit();
  nodes_.shrink_to_fit();
  leaves.shrink_to_fit();
}

void ContextTree::add_sieve(TraitOffset trait, std::span<const LeafSet> below) {
  std::vector<Node> questions;
  std::ranges::copy_if(nodes_, std::back_inserter(questions),
                       [&](const Node& node) { return !node.is_leaf && node.trait == trait; });
  Sieve& sieve = sieves_.emplace_back(Sieve{trait});
  for (std::size_t value = 0; value < sieve.sets.size();) {
    LeafSet left = ~LeafSet{0};
    std::size_t end = sieve.sets.size();
    for (const Node& question : questions) {
      const bool low = value <= question.threshold;
      left &= ~below[question.next + (low ? 1 : 0)];
      if (low) end = std::min<std::size_t>(end, question.threshold + 1);
    }
    while (value < end) sieve.sets[value++] = static_cast<std::uint8_t>(leaf_sets_.size());
    leaf_sets_.push_back(left);
  }
}

bool ContextTree::asks(TraitOffset first, TraitOffset last) const {
  return std::ranges::any_of(sieves_,
                             [&](const Sieve& sieve) { return sieve.trait >= first && sieve.trait <= last; });
}

std::size_t ContextTree::heap_bytes() const {
  std::size_t bytes = nodes_.capacity() * sizeof(Node) + sieves_.capacity() * sizeof(Sieve) +
                      leaf_sets_.capacity() * sizeof(LeafSet) + leaves.capacity() * sizeof(Leaf) +
                      questions_.capacity() * sizeof(Question) + fallback.heap_bytes();
  for (const Leaf& leaf : leaves) bytes += leaf.table.heap_bytes();
  return bytes;
}

void write_tree(Writer& out, const ContextTree& tree) {
  std::vector<int> by_level = {0};
  for (std::size_t at = 0; at < by_level.size(); ++at) {
    const ContextTree::Node& node = tree.nodes()[by_level[at]];
    if (node.is_leaf) {
      out.varint(tree.leaves[node.next].choice + 1U);
      tree.leaves[node.next].table.write(out);
    } else {
      out.varint(0);
      out.signed_varint(node.trait);
      out.fixed(node.threshold);
      by_level.insert(by_level.end(), {node.next, node.next + 1});
    }
  }
  tree.fallback.write(out);
}

ContextTree read_tree(Reader& in, std::size_t choices, const std::function<TraitOffset()>& read_trait) {
  std::vector<ContextTree::Node> nodes;
  std::vector<ContextTree::Leaf> leaves;
  for (std::uint16_t promised = 1; nodes.size() < promised;) {
    if (const std::size_t tag = in.bounded(choices); tag != 0) {
      nodes.push_back({.next = static_cast<std::uint16_t>(leaves.size())});
      leaves.push_back({SymbolTable(in), static_cast<std::uint8_t>(tag - 1)});
      continue;
    }
    if (promised >= 2 * ContextTree::kMaxLeaves - 1) throw FormatError("a context tree is too large");
    nodes.push_back({read_trait(), in.fixed<std::uint8_t>(), false, promised});
    promised += 2;
  }
  ContextTree tree(std::move(nodes), std::move(leaves));
  tree.fallback = SymbolTable(in);
  return tree;
}

}  // namespace kestrel::page_codec
