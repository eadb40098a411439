#include "base/record/text_mask.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <span>
#include <tuple>

#include "base/record/basics.h"

namespace kestrel {
inline namespace record {
namespace {

constexpr std::uint64_t kMostLimbValues = std::uint64_t{1} << 32U;
constexpr char kHasAllLetters = 0;

std::uint8_t code_of(char letter) { return static_cast<std::uint8_t>(letter); }

std::string in_order(const Alphabet::Letters& letters) {
  std::string ordered;
  for (std::size_t code = 0; code < letters.size(); ++code) {
    if (letters[code]) ordered += static_cast<char>(code);
  }
  return ordered;
}

std::string_view take_heading(std::string_view& mask) {
  const std::size_t size = mask.empty() ? 1 : 1 + code_of(mask[0]);
  if (size > mask.size()) throw FormatError("a mask has no alphabet");
  const std::string_view heading = mask.substr(0, size);
  mask.remove_prefix(size);
  return heading;
}

/// XORs the end of `bytes`, from `first` on.
void flip(std::string& bytes, std::size_t first, std::string_view by) {
  if (first + by.size() != bytes.size()) throw FormatError("a mask meets a text of another length");
  char* const flipped = bytes.data() + first;
  std::transform(by.begin(), by.end(), flipped, flipped, std::bit_xor());
}

}  // namespace

Alphabet::Alphabet(const Letters& letters) : Alphabet(std::string_view(in_order(letters))) {}

Alphabet::Alphabet(std::string_view letters) : size_(static_cast<std::uint32_t>(letters.size())) {
  if (size_ < 2) throw FormatError("an alphabet has too few letters");
  letters.copy(letters_.data(), size_);
  for (std::uint8_t rank = 0; const char letter : letters) ranks_[code_of(letter)] = rank++;
  limb_bits_ = width_of(1);
  for (std::uint64_t count = 1, values = size_; values <= kMostLimbValues; ++count, values *= size_) {
    const auto bits = static_cast<unsigned>(std::bit_width(values - 1));
    if (bits * limb_letters_ < limb_bits_ * count)
      std::tie(limb_letters_, limb_bits_) = std::pair(count, bits);
  }
}

Alphabet Alphabet::take_from(std::string_view& mask) {
  static const Alphabet all(~Letters());
  const std::string_view heading = take_heading(mask);
  return heading[0] == kHasAllLetters ? all : Alphabet(heading.substr(1));
}

std::string Alphabet::heading() const {
  const std::string_view listed = size_ == kAllLetters ? "" : letters();
  return std::string(1, static_cast<char>(listed.size())).append(listed);
}

unsigned Alphabet::width_of(std::size_t letters) const {
  std::uint64_t values = 1;
  for (; letters > 0; --letters) values *= size_;
  return static_cast<unsigned>(std::bit_width(values - 1));
}

bool Alphabet::spells(std::string_view text) const {
  return size_ == kAllLetters ||
         std::ranges::all_of(text, [&](char letter) { return letters_[ranks_[code_of(letter)]] == letter; });
}

std::size_t Alphabet::packed_bits(std::size_t length) const {
  return length / limb_letters_ * limb_bits_ + width_of(length % limb_letters_);
}

bool Alphabet::try_pack(std::string_view text, std::string& packed) const {
  // No text packs to more than its length, and the last word is written whole.
  packed.assign(text);
  if (size_ == kAllLetters) return true;
  std::uint64_t pending = 0;
  packed.append(sizeof pending, 0);
  char* out = packed.data();
  unsigned bits = 0;
  unsigned strange = 0;
  const std::uint64_t base = size_;
  const auto add_limb = [&](const char* first, std::size_t count, unsigned width) {
    std::uint64_t limb = 0;
    for (const char letter : std::span(first, count)) {
      const std::uint8_t rank = ranks_[code_of(letter)];
      strange |= code_of(letters_[rank]) ^ code_of(letter);
      limb = limb * base + rank;
    }
    pending |= limb << bits;
    std::memcpy(out, &pending, sizeof pending);
    bits += width;
    out += bits / 8;
    pending >>= bits / 8 * 8;
    bits %= 8;
  };
  for (const auto [count, width] = std::pair(limb_letters_, limb_bits_); text.size() >= count;
       text.remove_prefix(count))
    add_limb(text.data(), count, width);
  add_limb(text.data(), text.size(), width_of(text.size()));
  packed.erase(out - packed.data() + (bits + 7) / 8);
  return strange == 0;
}

std::string Alphabet::pack(std::string_view text) const {
  thread_local std::string packed;
  if (!try_pack(text, packed)) throw FormatError("a mask meets a letter outside its alphabet");
  return packed;
}

void Alphabet::unpack(std::string_view packed, std::string& text) const {
  if (packed.size() != (packed_bits(text.size()) + 7) / 8)
    throw FormatError("a packed text has another length");
  std::uint64_t pending = 0;
  unsigned bits = 0;
  for (std::size_t at = 0, next = 0; at < text.size(); at += limb_letters_) {
    const std::size_t count = std::min(limb_letters_, text.size() - at);
    const unsigned width = count == limb_letters_ ? limb_bits_ : width_of(count);
    for (; bits < width; bits += 8) pending |= std::uint64_t{code_of(packed[next++])} << bits;
    auto limb = static_cast<std::uint32_t>(pending & ((std::uint64_t{1} << width) - 1));
    pending >>= width;
    bits -= width;
    for (std::size_t left = count; left > 0; limb /= size_) text[at + --left] = letters_[limb % size_];
    if (limb != 0) throw FormatError("a packed text is out of range");
  }
}

std::string Alphabet::mask(std::string_view text, std::string_view other) const {
  std::string mask = heading();
  const std::size_t first = mask.size();
  flip(mask += pack(text), first, pack(other));
  return mask;
}

void apply_mask(std::string_view mask, std::string& text) {
  if (mask.starts_with(kHasAllLetters)) return flip(text, 0, mask.substr(1));
  const Alphabet alphabet = Alphabet::take_from(mask);
  std::string packed = alphabet.pack(text);
  flip(packed, 0, mask);
  alphabet.unpack(packed, text);
}

bool join_masks(std::string& mask, std::string_view next) {
  if (mask.size() != next.size()) return false;
  const std::string_view heading = take_heading(next);
  if (!mask.starts_with(heading)) return false;
  flip(mask, heading.size(), next);
  return true;
}

}  // namespace record
}  // namespace kestrel
