#include "base/record/word_list.h"

#include <algorithm>

namespace kestrel {
inline namespace record {
namespace {

FixedCode read_fixed_code(Reader& in, std::size_t symbols) {
  std::vector<std::uint16_t> codes(symbols);
  for (std::uint16_t& code : codes) code = in.bounded<std::uint16_t>();
  return FixedCode(std::move(codes));
}

}  // namespace

FixedCode::FixedCode(std::vector<std::uint16_t> marked_codes) : marked_codes_(std::move(marked_codes)) {
  const auto [least, most] = std::ranges::minmax(marked_codes_);
  if (least < 2 || most >= 2U << kLongest) throw FormatError("a code of words has a wrong length");
  symbols_.resize(std::bit_floor(most));
  std::vector<bool> taken(symbols_.size());
  for (std::size_t symbol = 0; symbol < marked_codes_.size(); ++symbol) {
    for (std::size_t at = bits_of(symbol); at < symbols_.size(); at += std::size_t{1} << length_of(symbol)) {
      if (taken[at]) throw FormatError("a code of words is ambiguous");
      taken[at] = true;
      symbols_[at] = static_cast<std::uint8_t>(symbol);
    }
  }
  if (std::find(taken.begin(), taken.end(), false) != taken.end())
    throw FormatError("a code of words is not complete");
}

void WordList::write_codes(Writer& out) const {
  for (const FixedCode& context : steps) {
    for (const std::uint16_t code : context.marked_codes()) out.varint(code);
  }
  for (const std::uint16_t code : letters.marked_codes()) out.varint(code);
}

void WordList::read_codes(Reader& in) {
  for (FixedCode& context : steps) context = read_fixed_code(in, kSteps);
  letters = read_fixed_code(in, UINT8_MAX + 1);
}

std::size_t WordList::memory_bytes() const {
  std::size_t bytes = sizeof(WordList) + words.heap_bytes() + letters.heap_bytes();
  for (const FixedCode& context : steps) bytes += context.heap_bytes();
  return bytes;
}

}  // namespace record
}  // namespace kestrel
