#include "terminal/valuation/plain_letters.h"

#include <algorithm>

#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

/// The letters beneath U+00C0 to U+017F, which UTF-8 starts with the bytes C3 to C5.
constexpr std::string_view kBaseLetters =
    "aaaaaaaceeeeiiiidnooooo ouuuuytsaaaaaaaceeeeiiiidnooooo ouuuuyty"
    "aaaaaaccccccccddddeeeeeeeeeegggggggghhhhiiiiiiiiiiiijjkkklllllll"
    "lllnnnnnnnnnoooooooorrrrrrssssssssttttttuuuuuuuuuuuuwwyyyzzzzzzs";
static_assert(kBaseLetters.size() == 0x180 - 0xC0);

bool continues_character(unsigned char byte) { return (byte & 0xC0U) == 0x80; }

/// What a letter gains where it is written as two.
std::string_view second_letter(std::string_view character) {
  if (is_one_of(character, {"ä", "Ä", "ö", "Ö", "ü", "Ü", "ø", "Ø", "æ", "Æ", "œ", "Œ", "\u0308"}))
    return "e";
  if (is_one_of(character, {"å", "Å", "\u030A"})) return "a";
  return character == "ß" ? "s" : "";
}

}  // namespace

std::vector<std::string> in_plain_letters(std::string_view name) {
  std::string bare;
  std::string spelt;
  while (!name.empty()) {
    const std::string_view character(name.begin(),
                                     std::find_if_not(name.begin() + 1, name.end(), continues_character));
    name.remove_prefix(character.size());
    const auto first = static_cast<unsigned char>(character.front());
    const auto last = static_cast<unsigned char>(character.back());
    std::string_view plain;
    if (first < 0x80) {
      plain = character;
    } else if (character.size() == 2 && first >= 0xC3 && first <= 0xC5) {
      plain = kBaseLetters.substr((first - 0xC3U) * 0x40 + (last & 0x3FU), 1);
    } else if (character.starts_with("\xE2\x80") || is_one_of(character, {"\u00A0", "®", "™", "´"})) {
      plain = " ";               // A dash, a quote or another mark.
    } else if (first != 0xCC) {  // Which starts an accent that follows its letter.
      return {};
    }
    bare += plain;
    spelt.append(plain).append(second_letter(character));
  }
  return bare == spelt ? std::vector{bare} : std::vector{bare, spelt};
}

}  // namespace kestrel::holdings_file
