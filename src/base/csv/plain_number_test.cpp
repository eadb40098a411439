#include "base/csv/plain_number.h"

#include <gtest/gtest.h>

namespace kestrel::csv {
namespace {

TEST(PlainNumber, RemovesThousandsMarks) {
  EXPECT_EQ(plain_number("132,089,986.00", '.'), "132089986.00");
  EXPECT_EQ(plain_number("24.071.001,50", ','), "24071001.50");
  EXPECT_EQ(plain_number("12,34,567", '.'), "1234567");
  EXPECT_EQ(plain_number("1'234.5", '.'), "1234.5");
  EXPECT_EQ(plain_number("1\u202F234,5", ','), "1234.5");
}

TEST(PlainNumber, ReadsSignsAndExponents) {
  for (const char* text : {"-1,200", "(1,200)", "1,200-", "\u22121,200"})
    EXPECT_EQ(plain_number(text, '.'), "-1200");
  EXPECT_EQ(plain_number("+.5", '.'), "0.5");
  EXPECT_EQ(plain_number("1,5E+03", ','), "1.5E+03");
}

TEST(PlainNumber, RefusesWhatDoesNotFitTheMark) {
  for (const char* text : {"", "-", "()", ".", "1,5", "0,125", "1234,567", "1.2.3", "1.234,5", "1,234 567",
                           "1e", "--1", "12%"}) {
    EXPECT_EQ(plain_number(text, '.'), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace kestrel::csv
