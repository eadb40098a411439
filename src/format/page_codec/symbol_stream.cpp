#include "format/page_codec/symbol_stream.h"

#include <cmath>

namespace kestrel::page_codec {
namespace {

constexpr std::size_t kWordBytes = kWordBits / 8;

}  // namespace

void SymbolWriter::raw(std::string_view bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kWordBytes) {
    const std::size_t count = std::min(kWordBytes, bytes.size() - at);
    std::uint32_t word = 0;
    std::memcpy(&word, bytes.data() + at, count);
    bits(word, 8 * count);
  }
}

// The words come first, and then the state without its leading zero bytes. If there are words, it takes five
// to eight bytes, so the total length tells how many.
Bytes SymbolWriter::finish(std::size_t columns) const {
  std::vector<std::uint32_t> words(steps_.size() + 1);
  std::size_t first = steps_.size();
  std::uint64_t state = 0;
  const std::size_t rows = (cell_ends_.size() - 1) / columns;
  for (std::size_t row = rows; row-- > 0;) {
    for (std::size_t column = columns; column-- > 0;) {
      const std::uint32_t* const bounds = &cell_ends_[column * rows + row];
      for (std::size_t at = bounds[1]; at-- > bounds[0];) {
        const Step step = steps_[at];
        const std::size_t due = state >> (64 - step.precision) >= step.size ? 1 : 0;
        words[first - 1] = static_cast<std::uint32_t>(state);
        first -= due;
        state >>= kWordBits * due;
        state = (state / step.size << step.precision) + state % step.size + step.start;
      }
    }
  }
  Bytes bytes((steps_.size() - first) * kWordBytes + (bits::width_of(state) + 7) / 8);
  words.resize(steps_.size());
  words.insert(words.end(),
               {static_cast<std::uint32_t>(state), static_cast<std::uint32_t>(state >> kWordBits)});
  std::copy_n(reinterpret_cast<const std::uint8_t*>(&words[first]), bytes.size(), bytes.begin());
  return bytes;
}

double SymbolWriter::bit_count() {
  while (counted_steps_ < steps_.size()) {
    // One logarithm serves as many sizes as a double can multiply.
    double product = 1;
    for (const std::size_t end = std::min(steps_.size(), counted_steps_ + 64); counted_steps_ < end;
         ++counted_steps_) {
      product *= steps_[counted_steps_].size;
      counted_bits_ += steps_[counted_steps_].precision;
    }
    counted_bits_ -= std::log2(product);
  }
  return counted_bits_;
}

}  // namespace kestrel::page_codec
