// What the codecs' tests share.
#pragma once

#include <algorithm>
#include <random>

#include "base/record/bytes.h"

namespace kestrel::bits {

/// Every proper prefix of `good` up to a few hundred, and copies with a few bytes replaced.
inline std::vector<Bytes> damaged_copies(const Bytes& good, std::size_t mutations) {
  std::mt19937_64 random(good.size());
  std::vector<Bytes> copies;
  for (std::size_t size = 0; size < good.size(); size += 1 + good.size() / 200) {
    copies.emplace_back(good.begin(), good.begin() + static_cast<std::ptrdiff_t>(size));
  }
  for (std::size_t count = 0; count < mutations && !good.empty(); ++count) {
    Bytes& copy = copies.emplace_back(good);
    for (std::size_t hit = 0; hit <= count % 3; ++hit) {
      copy[random() % copy.size()] = static_cast<std::uint8_t>(random());
    }
  }
  return copies;
}

}  // namespace kestrel::bits
