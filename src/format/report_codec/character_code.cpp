#include "format/report_codec/character_code.h"

#include "base/record/value.h"
#include "format/report_codec/prefix_code.h"

namespace kestrel::report_codec {
namespace {

constexpr unsigned kLongest = 10;
constexpr std::size_t kAlphabet = 256;
/// With fewer characters than this, no code pays.
constexpr std::size_t kFewestCharacters = 16;

}  // namespace

std::optional<CharacterEncoder> CharacterEncoder::for_texts(std::span<const std::string_view> texts) {
  // Bytes that look random at first are not worth counting to the end.
  constexpr std::size_t kGlimpse = 1024;
  constexpr std::size_t kDistinctIfRandom = 244;
  std::array<std::size_t, kAlphabet> counts{};
  std::size_t total = 0;
  for (const std::string_view text : texts) {
    for (const std::uint8_t character : as_bytes(text)) ++counts[character];
    const bool glimpsed = total < kGlimpse && total + text.size() >= kGlimpse;
    total += text.size();
    if (glimpsed && kAlphabet - std::ranges::count(counts, 0) >= kDistinctIfRandom &&
        std::ranges::max(counts) < total / 32)
      return std::nullopt;
  }
  if (total < kFewestCharacters) return std::nullopt;
  // A code has at least two characters.
  if (const auto* only = std::ranges::find(counts, total); only != counts.end())
    counts[(only - counts.begin()) ^ 1] = 1;

  CharacterEncoder encoder;
  find_code_lengths(counts, kLongest, encoder.lengths_);
  each_code(
      encoder.lengths_, [](unsigned) {},
      [&](std::size_t character, std::uint16_t code) { encoder.codes_[character] = code; });
  bits::BitWriter code;
  encoder.write_code(code);
  std::size_t bits = code.bit_count();
  for (std::size_t character = 0; character < kAlphabet; ++character)
    bits += counts[character] * encoder.lengths_[character];
  return bits < 8 * total ? std::optional(encoder) : std::nullopt;
}

// Runs of characters that do not occur alternate with runs that do, each of which has its length as a step
// from the one before. The list ends once the code is complete.
void CharacterEncoder::write_code(bits::BitWriter& out) const {
  std::int64_t before = kLongest / 2;
  const auto occurs = [](std::uint8_t length) { return length != 0; };
  for (const auto* end = lengths_.begin();;) {
    const auto* first = std::find_if(end, lengths_.end(), occurs);
    if (first == lengths_.end()) return;
    out.golomb(first - end, 1);
    end = std::find_if_not(first, lengths_.end(), occurs);
    out.golomb(end - first - 1);
    for (; first != end; ++first) out.golomb(zigzag(*first - std::exchange(before, *first)), 1);
  }
}

void CharacterEncoder::put(bits::BitWriter& out, std::string_view text) const {
  std::uint64_t word = 0;
  unsigned count = 0;
  for (const std::uint8_t character : as_bytes(text)) {
    word |= std::uint64_t{codes_[character]} << count;
    count += lengths_[character];
    if (count > bits::kBitsAtOnce - kLongest) out.bits(std::exchange(word, 0), std::exchange(count, 0));
  }
  out.bits(word, count);
}

CharacterDecoder::CharacterDecoder(bits::BitReader& in, std::pmr::memory_resource& memory) {
  std::array<std::uint8_t, kAlphabet> lengths{};
  std::size_t next = 0;
  std::size_t covered = 0;
  std::int64_t length = kLongest / 2;
  while (covered < 1U << kLongest) {
    next += in.bounded(kAlphabet, 1);
    const std::size_t end = next + 1 + in.bounded(kAlphabet);
    if (end > kAlphabet) throw FormatError("a prefix code is not complete");
    for (; next < end; ++next) {
      length += unzigzag(in.bounded(2 * std::size_t{kLongest}, 1));
      if (length < 1 || length > kLongest) throw FormatError("a prefix code is not complete");
      lengths[next] = static_cast<std::uint8_t>(length);
      covered += 1U << (kLongest - length);
    }
  }
  if (covered != 1U << kLongest) throw FormatError("a prefix code is not complete");
  const std::size_t size = std::size_t{1} << std::ranges::max(lengths);
  table_ = {std::pmr::polymorphic_allocator<std::uint16_t>(&memory).allocate(size), size};
  table_[0] = 0;
  each_code(
      std::span(lengths).first(next),
      [&](unsigned half) { std::copy_n(table_.begin(), half, table_.begin() + half); },
      [&](std::size_t character, std::uint16_t code) {
        table_[code] = static_cast<std::uint16_t>(character << 8U | lengths[character]);
      });
}

void CharacterDecoder::get(bits::BitReader& in, std::span<char> text) const {
  const std::uint16_t* const table = table_.data();
  const std::uint64_t mask = table_.size() - 1;
  bits::BitReader local = in;
  for (std::size_t at = 0; at < text.size();) {
    std::uint64_t word = local.preview(bits::kBitsAtOnce);
    std::size_t taken = 0;
    for (const std::size_t end = std::min<std::size_t>(text.size(), at + bits::kBitsAtOnce / kLongest);
         at < end; ++at) {
      const unsigned entry = table[word & mask];
      text[at] = static_cast<char>(entry >> 8U);
      word >>= entry % 64;
      taken += entry % 64;
    }
    local.skip(taken);
  }
  in = local;
}

}  // namespace kestrel::report_codec
