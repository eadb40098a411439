// A Huffman code for the characters of some texts, which travels with them.
#pragma once

#include <array>
#include <memory_resource>
#include <optional>

#include "format/bits/bit_stream.h"

namespace kestrel::report_codec {

class CharacterEncoder {
 public:
  /// Gives nothing if a code would cost more than it saves.
  static std::optional<CharacterEncoder> for_texts(std::span<const std::string_view> texts);

  void write_code(bits::BitWriter& out) const;
  /// Takes one of the texts that it was made for.
  void put(bits::BitWriter& out, std::string_view text) const;

 private:
  std::array<std::uint8_t, 256> lengths_{};  ///< Zero for a character that does not occur.
  std::array<std::uint16_t, 256> codes_{};
};

/// Every call may throw FormatError.
class CharacterDecoder {
 public:
  /// Its table lies in `memory`, which must outlive it and frees it.
  CharacterDecoder(bits::BitReader& in, std::pmr::memory_resource& memory);

  void get(bits::BitReader& in, std::span<char> text) const;

 private:
  /// For the code that starts the bits of each index: its length, and above that its character.
  std::span<std::uint16_t> table_;
};

}  // namespace kestrel::report_codec
