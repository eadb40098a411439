#include "server/loads/key_filter.h"

#include <algorithm>

#include "base/record/unshare.h"

namespace kestrel::loads {
namespace {

std::size_t block_of(std::uint64_t hash) { return hash >> 52U; }

std::array<std::uint16_t, 3> bits_of(std::uint64_t hash) {
  return {static_cast<std::uint16_t>(hash), static_cast<std::uint16_t>(hash >> 16U),
          static_cast<std::uint16_t>(hash >> 32U)};
}

}  // namespace

bool KeyFilter::may_have(std::uint64_t hash) const {
  const Block* block = empty() ? nullptr : (*blocks_)[block_of(hash)].get();
  return block != nullptr && std::ranges::all_of(bits_of(hash), [&](unsigned bit) {
           return ((*block)[bit / 8] & 1U << bit % 8) != 0;
         });
}

void KeyFilter::add(std::uint64_t hash) {
  if (empty()) blocks_ = std::make_shared<Blocks>();
  std::shared_ptr<const Block>& held = unshare(blocks_)[block_of(hash)];
  if (!held) held = std::make_shared<Block>();
  Block& block = unshare(held);
  for (const unsigned bit : bits_of(hash)) block[bit / 8] |= static_cast<std::uint8_t>(1U << bit % 8);
}

void KeyFilter::write(Writer& out) const {
  for (const std::shared_ptr<const Block>& block : *blocks_) {
    out.varint(block ? 1 : 0);
    if (block) out.raw(*block);
  }
}

KeyFilter KeyFilter::read(Reader& in) {
  const auto blocks = std::make_shared<Blocks>();
  for (std::shared_ptr<const Block>& held : *blocks) {
    if (in.bounded(1) == 0) continue;
    const auto block = std::make_shared<Block>();
    std::ranges::copy(in.raw(block->size()), block->begin());
    held = block;
  }
  KeyFilter filter;
  filter.blocks_ = blocks;
  return filter;
}

}  // namespace kestrel::loads
