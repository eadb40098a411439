#include "format/page_codec/text_edits.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::page_codec {
namespace {

/// A text that lies between other characters, as one in a column does.
struct Surrounded {
  Surrounded(std::minstd_rand& random, std::string_view alphabet, std::size_t size)
      : all(size + 2 * kTextSlack, ' ') {
    for (char& character : all) character = alphabet[random() % alphabet.size()];
  }
  std::span<char> span() { return std::span(all).subspan(kTextSlack, all.size() - 2 * kTextSlack); }
  std::string_view text() { return {span().data(), span().size()}; }

  std::string all;
};

TEST(TextEdits, DropsTheTokensThatAWalkBackDoes) {
  std::minstd_rand random;
  for (int round = 0; round < 20'000; ++round) {
    Surrounded text(random, round % 2 == 0 ? "ab12..  \xC3" : "1111111.", random() % 70);
    for (std::size_t count = 0, end = text.text().size(); count < 16; ++count) {
      ASSERT_EQ(drop_tokens(text.text(), count), end) << text.text() << " less " << count;
      end = bits::previous_boundary(text.text(), end);
    }
  }
}

TEST(TextEdits, AddsAsArithmeticDoesAndChangesNothingElse) {
  std::minstd_rand random;
  for (int round = 0; round < 50'000; ++round) {
    const std::size_t digits = 1 + random() % 12;
    const std::size_t place = random() % 3;
    Surrounded text(random, "059.A\xFF", random() % 3 + digits + 1 + place);
    const std::size_t point = random() % (2 * digits);
    const auto write = [&](std::int64_t number) {
      for (std::size_t done = 0, at = text.span().size() - place; done < digits; ++done, number /= 10) {
        if (done == point) text.span()[--at] = '.';
        text.span()[--at] = static_cast<char>('0' + number % 10);
      }
    };
    std::int64_t before = 0;
    std::int64_t after = 0;
    for (std::size_t done = 0, shared = random() % digits; done < digits; ++done) {
      before = 10 * before + "\0\11\4\11"[random() % 4];
      after = 10 * after + (done < shared ? before % 10 : static_cast<std::int64_t>(random() % 10));
    }
    write(after);
    const std::string expected = text.all;
    write(before);
    ASSERT_TRUE(add_to_digits(text.span(), place, after - before));
    ASSERT_EQ(text.all, expected) << before << " to " << after;
  }
}

TEST(TextEdits, RefusesASumThatTheTextHasNoRoomFor) {
  std::minstd_rand random;
  for (const std::size_t size : {0, 1, 7, 8, 9}) {
    EXPECT_FALSE(add_to_digits(Surrounded(random, "9", size).span(), 0, 1));
    EXPECT_FALSE(add_to_digits(Surrounded(random, "0", size).span(), 0, -1));
    EXPECT_FALSE(add_to_digits(Surrounded(random, "5", size).span(), size + 1, 1));
  }
}

}  // namespace
}  // namespace kestrel::page_codec
