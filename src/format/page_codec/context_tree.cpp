#include "format/page_codec/context_tree.h"

namespace kestrel::page_codec {
namespace {

constexpr std::size_t kMaxNodes = 2048;

}  // namespace

std::size_t ContextTree::heap_bytes() const {
  std::size_t bytes =
      nodes.capacity() * sizeof(Node) + leaves.capacity() * sizeof(Leaf) + fallback.heap_bytes();
  for (const Leaf& leaf : leaves) bytes += leaf.table.heap_bytes();
  return bytes;
}

void write_tree(Writer& out, const ContextTree& tree) {
  std::vector<std::uint32_t> by_level = {0};
  for (std::size_t at = 0; at < by_level.size(); ++at) {
    const ContextTree::Node& node = tree.nodes[by_level[at]];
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
  ContextTree tree{.nodes = {}, .leaves = {}};
  for (std::uint32_t promised = 1; tree.nodes.size() < promised;) {
    if (const std::size_t tag = in.bounded(choices); tag != 0) {
      tree.nodes.push_back({.next = static_cast<std::uint32_t>(tree.leaves.size())});
      tree.leaves.push_back({SymbolTable(in), static_cast<std::uint8_t>(tag - 1)});
      continue;
    }

    if (promised >= kMaxNodes) throw FormatError("a context tree is too large");
    tree.nodes.push_back({read_trait(), in.fixed<std::uint8_t>(), false, promised});
    promised += 2;
  }
  tree.fallback = SymbolTable(in);
  tree.nodes.shrink_to_fit();
  tree.leaves.shrink_to_fit();
  return tree;
}

}  // namespace kestrel::page_codec
