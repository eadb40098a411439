#include "format/page_codec/symbol_stream.h"

#include <cmath>

#include "format/page_codec/symbol_packer.h"

namespace kestrel::page_codec {

void SymbolWriter::raw(std::string_view bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kWordBytes) {
    const std::size_t count = std::min(kWordBytes, bytes.size() - at);
    std::uint32_t word = 0;
    std::memcpy(&word, bytes.data() + at, count);
    bits(word, 8 * count);
  }
}

Bytes SymbolWriter::finish(std::size_t columns) const {
  SymbolPacker<PortableEngine<1>> packer;
  packer.pack(*this, columns, [](std::size_t) -> const LaneSteps<1>* { return nullptr; });
  return packer.stream(0);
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
