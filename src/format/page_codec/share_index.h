// Gives the share of any symbol in any leaf of a tree in two loads, where a table needs a search.
#pragma once

#include "format/page_codec/context_tree.h"

namespace kestrel::page_codec {

/// It is several times as large as the tree, so it lives only as long as an encoder of many segments.
class ShareIndex {
 public:
  /// For a symbol that escapes its leaf.
  static constexpr std::uint32_t kNone = 0;

  explicit ShareIndex(const ContextTree& tree) {
    for (const ContextTree::Leaf& leaf : tree.leaves) {
      leaf.table.each_share([&](Share share) { stride_ = std::max<Symbol>(stride_, share.symbol() + 2); });
    }
    places_.resize(tree.leaves.size() * stride_);
    for (std::size_t first = 0; const ContextTree::Leaf& leaf : tree.leaves) {
      leaf.table.each_share([&](Share share) {
        // A few of the largest model's symbols would have no place, and go the slow way as escapes do.
        if (bounds_.size() > UINT16_MAX) return;
        places_[first + share.symbol()] = static_cast<std::uint16_t>(bounds_.size());
        bounds_.push_back(share.bounds());
      });
      first += stride_;
    }
  }

  /// As Share::bounds, in every lane.
  template <std::size_t Width>
  void find(const Lanes<std::uint8_t, Width>& leaves, const Lanes<Symbol, Width>& symbols,
            Lanes<std::uint32_t, Width>& found) const {
    Lanes<std::uint32_t, Width> keys;
    const Symbol stride = stride_;
    each_lane<Width>([&](std::size_t lane) {
      keys[lane] = std::uint32_t{leaves[lane]} * stride + std::min<Symbol>(+symbols[lane], stride - 1);
    });
    const std::uint16_t* const places = places_.data();
    const std::uint32_t* const bounds = bounds_.data();
    for (std::size_t lane = 0; lane < Width; ++lane) found[lane] = bounds[places[keys[lane]]];
  }

 private:
  Symbol stride_ = 1;  ///< The last place of each leaf stands for all later symbols.
  std::vector<std::uint16_t> places_;
  std::vector<std::uint32_t> bounds_ = {kNone};
};

}  // namespace kestrel::page_codec
