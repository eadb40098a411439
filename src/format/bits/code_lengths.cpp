#include "format/bits/code_lengths.h"

namespace kestrel::bits {

void find_code_lengths(std::span<const std::size_t> counts, unsigned longest,
                       std::span<std::uint8_t> lengths) {
  constexpr std::size_t kMost = 256;
  // NOLINTBEGIN(*-member-init): only what is used may be touched
  std::array<std::uint64_t, kMost> leaves;  // Each is a count, with its symbol in the low byte.
  std::array<std::uint64_t, 2 * kMost> weights;
  std::array<std::uint16_t, 2 * kMost> parents;
  // NOLINTEND(*-member-init)
  std::size_t used = 0;
  for (std::size_t symbol = 0; symbol < counts.size(); ++symbol) {
    if (counts[symbol] != 0) leaves[used++] = counts[symbol] * kMost + symbol;
  }
  if (used < 2) return;
  std::sort(leaves.begin(), leaves.begin() + used);
  // Treating rare symbols as less rare flattens the tree.
  for (std::uint64_t least = 1 + (leaves[used - 1] / kMost >> longest);; least *= 2) {
    for (std::size_t leaf = 0; leaf < used; ++leaf) weights[leaf] = std::max(leaves[leaf] / kMost, least);
    // The joined nodes follow the leaves, and are made in order of weight too.
    const std::size_t root = 2 * used - 2;
    for (std::size_t leaf = 0, joined = used, node = used; node <= root; ++node) {
      weights[node] = 0;
      for (int child = 0; child < 2; ++child) {
        const std::size_t lightest =
            leaf < used && (joined == node || weights[leaf] <= weights[joined]) ? leaf++ : joined++;
        weights[node] += weights[lightest];
        parents[lightest] = static_cast<std::uint16_t>(node);
      }
    }
    auto& depths = weights;
    depths[root] = 0;
    for (std::size_t node = root; node-- > 0;) depths[node] = depths[parents[node]] + 1;
    if (*std::max_element(depths.begin(), depths.begin() + used) > longest) continue;
    for (std::size_t leaf = 0; leaf < used; ++leaf)
      lengths[leaves[leaf] % kMost] = static_cast<std::uint8_t>(depths[leaf]);
    return;
  }
}

}  // namespace kestrel::bits
