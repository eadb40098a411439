// Small heap blocks, passed from the logs that are dropped to the logs that grow.
#pragma once

#include <cstddef>
#include <cstdint>

namespace kestrel {

inline constexpr std::size_t kHeapHeaderBytes = 8;

/// A block that takes `heap` bytes with its header, or null for zero.
std::uint8_t* take_block(std::size_t heap);
/// Each thread keeps up to 256 KB of these. A block of pages drops hundreds of logs at once, which is more
/// than the heap's own cache holds, and past that cache every call touches cold neighbours.
void give_back_block(std::uint8_t* block, std::size_t heap);

}  // namespace kestrel
