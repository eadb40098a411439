#include "terminal/valuation/conversion.h"

#include <gmock/gmock.h>

#include <map>

namespace kestrel::valuation {
namespace {

PricingRules rate_rules(const std::string& more) {
  return pricing_rules({1, {{"last", FieldInfo::Type::kDecimal, 6}}, R"({"price": "last", )" + more + "}"});
}

std::string rate_text(const std::string& from, const std::string& to,
                      const std::map<std::string, std::string>& pairs) {
  const PricingRules rules = rate_rules(
      R"("rate_key": "{from}{to}", "cross_currency": "USD", "minor_units": {"GBp": ["GBP", 100]})");
  const Conversion conversion = find_conversion(from, to, rules, [&](const std::string& key) {
    return PairQuote{true, pairs.contains(key) ? Amount::parse(pairs.at(key)) : std::nullopt, "no " + key};
  });
  return conversion.rate ? conversion.rate->text() + " " + conversion.method : conversion.problem;
}

TEST(Rates, ComeFromThePairsThatMarketsQuote) {
  const std::map<std::string, std::string> pairs{{"USDJPY", "150"}, {"GBPUSD", "1.25"}, {"EURUSD", "1.1"}};
  EXPECT_EQ(rate_text("EUR", "USD", pairs), "1.1 ");
  EXPECT_EQ(rate_text("JPY", "USD", pairs), "0.00666666666666667 1 / USDJPY, rounded to 15 digits");
  EXPECT_EQ(rate_text("GBp", "USD", pairs), "0.0125 GBPUSD / 100");
  EXPECT_EQ(rate_text("GBX", "GBP", {}), "0.01 1 / 100");
  EXPECT_EQ(rate_text("USD", "GBp", pairs), "80 1 / GBPUSD x 100");
  EXPECT_EQ(rate_text("EUR", "JPY", pairs), "165 EURUSD x USDJPY");
  EXPECT_EQ(rate_text("GBp", "EUR", pairs), "0.0113636363636364 GBPUSD / EURUSD / 100, rounded to 15 digits");
  EXPECT_EQ(rate_text("CHF", "EUR", pairs), "no CHFEUR");
}

TEST(Rates, TakeNoDetourAroundAQuotedPair) {
  EXPECT_EQ(rate_text("EUR", "JPY", {{"USDJPY", "150"}, {"EURUSD", "1.1"}, {"JPYEUR", "0.005"}}),
            "200 1 / JPYEUR");
  EXPECT_EQ(rate_text("EUR", "USD", {{"EURUSD", "1.1"}, {"USDEUR", "0.5"}}), "1.1 ");
}

TEST(Rates, KeepFifteenDigitsAtAnySize) {
  EXPECT_THAT(rate_text("USD", "EUR", {{"EURUSD", "3e-18"}}), testing::StartsWith("333333333333333000 "));
  EXPECT_THAT(rate_text("USD", "EUR", {{"EURUSD", "0.9"}}), testing::StartsWith("1.11111111111111 "));
  EXPECT_THAT(rate_text("USD", "EUR", {{"EURUSD", "7e9"}}),
              testing::StartsWith("0.000000000142857142857143 "));
}

TEST(Rates, RefuseUnitsThatMakeNoSense) {
  for (const std::string units :
       {R"({"GBp": 100})", R"({"GBp": ["GBP", 0]})", R"({"GBp": ["GBP", "0.01"]})",
        R"({"GBP": ["GBP", 100]})", R"({"GBp": ["GBP", 100], "GBX": ["GBP", 10]})", R"([["GBP", 100]])"})
    EXPECT_THROW(rate_rules(R"("minor_units": )" + units), UnusableRules) << units;
}

}  // namespace
}  // namespace kestrel::valuation
