#include "format/report_codec/prefix_code.h"

#include <queue>

namespace kestrel::report_codec {
namespace {

using Lengths = std::array<std::uint8_t, PrefixCode::kMaxSymbols>;

Lengths huffman_lengths(std::span<const std::size_t> counts, std::size_t least_count) {
  using Subtree = std::pair<std::size_t, std::uint64_t>;  // Its weight, and a bit for each of its symbols.
  std::priority_queue<Subtree, std::vector<Subtree>, std::greater<>> lightest;
  for (std::size_t symbol = 0; symbol < counts.size(); ++symbol) {
    lightest.emplace(std::max(counts[symbol], least_count), std::uint64_t{1} << symbol);
  }
  Lengths lengths{};
  while (lightest.size() > 1) {
    const Subtree one = lightest.top();
    lightest.pop();
    const Subtree joined = {one.first + lightest.top().first, one.second | lightest.top().second};
    lightest.pop();
    for (std::uint64_t rest = joined.second; rest != 0; rest &= rest - 1) ++lengths[std::countr_zero(rest)];
    lightest.push(joined);
  }
  return lengths;
}

}  // namespace

PrefixCode::PrefixCode(std::span<const std::size_t> counts) : symbols_(counts.size()) {
  // Treating rare symbols as less rare flattens the tree.
  std::size_t least_count = 1 + std::ranges::max(counts) / 256;
  do {
    lengths_ = huffman_lengths(counts, least_count);
    least_count *= 2;
  } while (std::ranges::max(lengths_) > kLongestCode);
  assign_codes();
}

PrefixCode::PrefixCode(bits::BitReader& in, std::size_t symbols) : symbols_(symbols) {
  std::size_t covered = 0;
  for (std::size_t symbol = 0; symbol < symbols; ++symbol) {
    if (symbols > 1)
      lengths_[symbol] =
          static_cast<std::uint8_t>(1 + in.up_to(std::min<std::size_t>(symbols - 1, kLongestCode) - 1));
    covered += symbols_by_bits_.size() >> lengths_[symbol];
  }
  if (covered != symbols_by_bits_.size()) throw FormatError("a prefix code is not complete");
  assign_codes();
}

void PrefixCode::write_lengths(bits::BitWriter& out) const {
  for (std::size_t symbol = 0; symbols_ > 1 && symbol < symbols_; ++symbol) {
    out.up_to(lengths_[symbol] - 1, std::min<std::size_t>(symbols_ - 1, kLongestCode) - 1);
  }
}

// Shorter codes come first. Each is stored reversed, because the stream gives its lowest bit first.
void PrefixCode::assign_codes() {
  longest_ = std::ranges::max(lengths_);
  unsigned next = 0;
  for (unsigned length = 1; length <= longest_; ++length, next *= 2) {
    for (std::size_t symbol = 0; symbol < symbols_; ++symbol) {
      if (lengths_[symbol] != length) continue;
      unsigned reversed = 0;
      for (unsigned bit = 0; bit < length; ++bit) reversed = reversed << 1U | (next >> bit & 1U);
      ++next;
      codes_[symbol] = static_cast<std::uint8_t>(reversed);
      for (; reversed < 1U << longest_; reversed += 1U << length) {
        symbols_by_bits_[reversed] = static_cast<std::uint8_t>(symbol);
      }
    }
  }
}

}  // namespace kestrel::report_codec
