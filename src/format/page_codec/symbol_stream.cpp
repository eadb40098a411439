#include "format/page_codec/symbol_stream.h"

#include <cmath>
#include <ranges>

namespace kestrel::page_codec {

// The state is written without its leading zero bytes. If words follow, it takes five to eight bytes, so
// the total length tells how many.
Bytes SymbolWriter::finish() const {
  std::vector<std::uint32_t> words;
  words.reserve(shares_.size() / 2);
  std::uint64_t state = 0;
  for (const Share& share : std::views::reverse(shares_)) {
    if (state >> (64 - kProbabilityBits) >= share.size) {
      words.push_back(static_cast<std::uint32_t>(state));
      state >>= 32U;
    }
    state = state / share.size * kCertainty + state % share.size + share.start;
  }
  const std::size_t state_bytes = (bits::width_of(state) + 7) / 8;
  Bytes bytes;
  bytes.reserve(2 * sizeof state + words.size() * sizeof(std::uint32_t) + plain.bytes().size());
  Writer out(bytes);
  out.varint(state_bytes + words.size() * sizeof(std::uint32_t));
  for (std::size_t byte = 0; byte < state_bytes; ++byte)
    out.fixed(static_cast<std::uint8_t>(state >> 8 * byte));
  std::ranges::reverse(words);
  out.raw({reinterpret_cast<const std::uint8_t*>(words.data()), words.size() * sizeof(std::uint32_t)});
  out.raw(plain.bytes());
  return bytes;
}

double SymbolWriter::bit_count() const {
  auto bits = static_cast<double>(plain.bit_count());
  for (const Share& share : shares_) bits += kProbabilityBits - std::log2(share.size);
  return bits;
}

SymbolReader::SymbolReader(Reader in) : words_(in.sized()), plain(in.rest()) {
  const std::size_t size = words_.size();
  const std::size_t state_bytes = size <= sizeof state_ ? size : (size - 1) % sizeof(std::uint32_t) + 5;
  for (std::size_t byte = 0; byte < state_bytes; ++byte) state_ |= std::uint64_t{words_[byte]} << 8 * byte;
  words_ = words_.subspan(state_bytes);
}

}  // namespace kestrel::page_codec
