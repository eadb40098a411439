#include "format/page_codec/symbol_stream.h"

#include <cmath>
#include <ranges>

namespace kestrel::page_codec {
namespace {

constexpr std::size_t kWordBytes = kWordBits / 8;
constexpr std::array<std::uint8_t, kWordBytes> kNoWord{};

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
Bytes SymbolWriter::finish() const {
  std::vector<std::uint32_t> words(steps_.size() + 1);
  std::size_t first = steps_.size();
  std::uint64_t state = 0;
  for (const Step& step : std::views::reverse(steps_)) {
    const std::size_t due = state >> (64 - step.precision) >= step.size ? 1 : 0;
    words[first - 1] = static_cast<std::uint32_t>(state);
    first -= due;
    state >>= kWordBits * due;
    state = (state / step.size << step.precision) + state % step.size + step.start;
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

SymbolReader::SymbolReader(ByteView bytes) : next_(kNoWord.data()), end_(next_) {
  const std::size_t size = bytes.size();
  const ByteView state = bytes.last(size <= sizeof state_ ? size : (size - 1) % kWordBytes + kWordBytes + 1);
  for (const std::uint8_t byte : std::views::reverse(state)) state_ = state_ << 8U | byte;
  if (size <= sizeof state_) return;
  next_ = bytes.data();
  end_ = state.data();
}

void SymbolReader::raw(std::span<char> out) {
  SymbolReader in = *this;
  std::size_t at = 0;
  for (; at + kWordBytes <= out.size(); at += kWordBytes) {
    const auto word = static_cast<std::uint32_t>(in.few_bits(kWordBits));
    std::memcpy(&out[at], &word, sizeof word);
  }
  for (std::uint64_t rest = in.few_bits(8 * (out.size() - at)); at < out.size(); rest >>= 8U)
    out[at++] = static_cast<char>(rest);
  *this = in;
}

}  // namespace kestrel::page_codec
