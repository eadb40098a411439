#include "terminal/valuation/amount.h"

#include <gtest/gtest.h>

namespace kestrel::valuation {
namespace {

Amount amount(std::string_view text) { return Amount::parse(text).value(); }

TEST(Amount, AddsWhatFloatsCannot) {
  Amount sum = amount("0.1");
  sum += amount("0.20");
  EXPECT_EQ(sum.text(), "0.3");
  sum += amount("-1e18");
  EXPECT_EQ(sum.text(), "-999999999999999999.7");
}

TEST(Amount, MultipliesPastAnyMachineWord) {
  Amount product(Decimal{INT64_MAX, 9});
  product *= Amount(Decimal{INT64_MIN, 0});
  product *= amount("1000000");
  EXPECT_EQ(product.text(), "-85070591730234615856620279821087277.056");
}

TEST(Amount, RoundsOnlyForDisplay) {
  EXPECT_EQ(amount("1234567.005").grouped(2), "1,234,567.01");
  EXPECT_EQ(amount("-999.995").grouped(2), "-1,000.00");
  EXPECT_EQ(amount("-0.004").grouped(2), "0.00");
  EXPECT_EQ(amount("-123").grouped(0), "-123");
  EXPECT_EQ(amount("0.00500").text(2), "0.005");
  EXPECT_EQ(amount("007").text(2), "7.00");
}

TEST(Amount, RefusesWhatIsNoNumber) {
  for (const char* text : {"", ".", "-", "1.2.3", "1e", "1e999", "0x10", "1,5", "nan"})
    EXPECT_FALSE(Amount::parse(text)) << text;
}

}  // namespace
}  // namespace kestrel::valuation
