// A mask turns one text into another of the same length, and back again.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <string>
#include <string_view>

namespace kestrel {
inline namespace record {

/// Packs texts of some letters at a fixed width. Every few letters make one number, whose base is the number
/// of letters, so 20 letters take 13 bits for every three. All 256 pack as the bytes themselves.
class Alphabet {
 public:
  static constexpr std::size_t kAllLetters = 256;
  using Letters = std::bitset<kAllLetters>;

  /// Throws FormatError if there are fewer than two.
  explicit Alphabet(const Letters& letters);
  /// Takes the alphabet from the front of a mask, and leaves the bits. Throws FormatError.
  static Alphabet take_from(std::string_view& mask);

  /// In ascending order.
  [[nodiscard]] std::string_view letters() const { return {letters_.data(), size_}; }
  /// What every mask in this alphabet begins with: a byte that counts the letters, and then the letters. An
  /// alphabet of them all lists none.
  [[nodiscard]] std::string heading() const;
  /// Whether it has all of a text's letters.
  [[nodiscard]] bool spells(std::string_view text) const;
  [[nodiscard]] std::size_t packed_bits(std::size_t length) const;

  /// The lowest bit comes first. Throws FormatError for a letter that it lacks.
  [[nodiscard]] std::string pack(std::string_view text) const;
  /// The same into a string whose storage is reused, but it returns false for such a letter.
  bool try_pack(std::string_view text, std::string& packed) const;
  /// `text` has its length already. Throws FormatError if no text packs to those bits.
  void unpack(std::string_view packed, std::string& text) const;
  /// The heading, and then the XOR of two texts of one length, as they pack.
  [[nodiscard]] std::string mask(std::string_view text, std::string_view other) const;

 private:
  explicit Alphabet(std::string_view letters);
  [[nodiscard]] unsigned width_of(std::size_t letters) const;

  std::array<char, kAllLetters> letters_{};
  std::array<std::uint8_t, kAllLetters> ranks_{};
  std::uint32_t size_ = 0;
  std::size_t limb_letters_ = 1;  ///< How many make one number.
  unsigned limb_bits_ = 0;
};

/// Throws FormatError unless the mask fits the text.
void apply_mask(std::string_view mask, std::string& text);
/// Makes `mask` do what `next` does too, if they have one alphabet and one length. Returns whether it did.
bool join_masks(std::string& mask, std::string_view next);

}  // namespace record
}  // namespace kestrel
