// Huffman codes: their lengths, and the bits that follow from those.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>

namespace kestrel::bits {

/// Gives the lengths of a Huffman code for up to 256 symbols, with none longer than `longest`. A symbol whose
/// count is zero gets none, and neither does the only one.
void find_code_lengths(std::span<const std::size_t> counts, unsigned longest,
                       std::span<std::uint8_t> lengths);

/// Visits the symbols of a complete code, shortest first, each with its code. That is reversed, because a
/// stream gives its lowest bit first. So the decoding table for one length is that for the length before,
/// twice over, with the new codes added. `doubled` is told the size of the table that is to be repeated.
template <typename Doubled, typename Visit>
void each_code(std::span<const std::uint8_t> lengths, const Doubled& doubled, const Visit& visit) {
  constexpr unsigned kLengths = 16;
  constexpr std::size_t kWords = 4;
  std::array<std::array<std::uint64_t, kLengths>, kWords> by_length{};
  unsigned longest = 0;
  for (std::size_t symbol = 0; symbol < lengths.size(); ++symbol) {
    by_length[symbol / 64][lengths[symbol]] |= std::uint64_t{1} << symbol % 64;
    longest = std::max<unsigned>(longest, lengths[symbol]);
  }
  unsigned code = 0;
  for (unsigned length = 1; length <= longest; ++length) {
    const unsigned top = 1U << (length - 1);
    doubled(top);
    for (std::size_t word = 0; word * 64 < lengths.size(); ++word) {
      for (std::uint64_t rest = by_length[word][length]; rest != 0; rest &= rest - 1) {
        visit(word * 64 + std::countr_zero(rest), static_cast<std::uint16_t>(code));
        // Adding one to a reversed number sets its highest clear bit, and clears those above.
        const unsigned clear = std::bit_floor((~code & (2 * top - 1)) | 1U);
        code = (code & (clear - 1)) | clear;
      }
    }
  }
}

}  // namespace kestrel::bits
