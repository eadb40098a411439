#include "base/record/text_mask.h"

#include <gtest/gtest.h>

#include <random>

#include "base/record/changes.h"

namespace kestrel {
namespace {

Alphabet first_letters(std::size_t count) {
  return Alphabet(~Alphabet::Letters() >> (Alphabet::kAllLetters - count));
}

TEST(TextMask, TurnsEitherTextIntoTheOtherInEveryAlphabet) {
  std::mt19937 random(1);  // NOLINT(cert-*): tests must repeat
  for (std::size_t letters = 2; letters <= Alphabet::kAllLetters; ++letters) {
    for (std::size_t length = 1; length < 70; ++length) {
      std::array<std::string, 3> texts;
      for (std::string& text : texts) {
        while (text.size() < length) text += static_cast<char>(random() % letters);
      }
      const Alphabet alphabet = first_letters(letters);
      std::string mask = alphabet.mask(texts[0], texts[1]);
      std::string text = texts[1];
      apply_mask(mask, text);
      ASSERT_EQ(text, texts[0]);
      ASSERT_TRUE(join_masks(mask, alphabet.mask(texts[1], texts[2])));
      apply_mask(mask, text);
      ASSERT_EQ(text, texts[2]);
    }
  }
}

TEST(TextMask, PacksNearTheLeastThatItsLettersAllow) {
  EXPECT_EQ(first_letters(20).packed_bits(26), 113);
  EXPECT_EQ(first_letters(10).packed_bits(9), 30);
  EXPECT_EQ(first_letters(256).pack("Bytes"), "Bytes");
}

TEST(TextMask, RefusesAValueThatItWasNotMadeFor) {
  const Alphabet digits(Alphabet::Letters(0x3FFULL << '0'));
  const Edit edit{.relative = true, .value = digits.mask("000", "512")};
  for (Value value : Row{"00000", "00x", "500", 7, {}}) EXPECT_THROW(edit.apply_to(value), FormatError);
  std::string text = "000";
  for (const char* mask : {"", "\x01x", "\x09xy"}) EXPECT_THROW(apply_mask(mask, text), FormatError);
}

}  // namespace
}  // namespace kestrel
