#include "terminal/valuation/valuation.h"

#include <gmock/gmock.h>

#include "base/record/basics.h"
#include "terminal/valuation/reader.h"

namespace kestrel::valuation {
namespace {

using testing::ElementsAre;
using Type = FieldInfo::Type;

FeedInfo feed(std::string rules) {
  return {1,
          {{"last", Type::kDecimal, 2},
           {"close", Type::kDecimal, 2},
           {"currency", Type::kText},
           {"lot", Type::kInt}},
          std::move(rules)};
}

Record quote(std::string key, Cell last, Cell close, Cell currency, Cell lot) {
  return {std::move(key), true, {std::move(last), std::move(close), std::move(currency), std::move(lot)}};
}

class Valuing : public testing::Test {
 protected:
  Valuation value(const std::string& holdings, std::vector<Record> records,
                  const std::string& currency = "") {
    const Sheet sheet = read_holdings(csv::whole_text(holdings));
    Layout layout = standard_layout(sheet).value();
    layout.aliases = {{"Euros", "cash:EUR"}};
    const FeedInfo info = feed(R"({"price": ["last", "close"], "no_value": "0", "currency": "currency",
                                   "multiplier": "lot", "rate_key": "{from}/{to}"})");
    const Answer answer{.fields = info.fields, .records = std::move(records)};
    Market market;
    learn_quotes(market, pricing_rules(info), answer);
    const Portfolio portfolio{.holdings = read_by_layout(sheet, layout, {}, market).holdings,
                              .basis = Basis::kStandard};
    return value_portfolio(std::make_shared<Portfolio>(portfolio), pricing_rules(info), answer, currency);
  }

  static std::vector<std::string> totals(const Valuation& valuation) {
    std::vector<std::string> texts;
    for (const Total& total : valuation.totals) texts.push_back(total.value.text() + " " + total.currency);
    return texts;
  }
};

TEST_F(Valuing, TakesNoMinorUnitForItsCurrency) {
  const Record in_cents = quote("A", Decimal{500, 0}, {}, "USd", 1);
  const Valuation converted =
      value("A,2\n", {in_cents, quote("USd/USD", Decimal{1, 2}, {}, "USD", 1)}, "USD");
  EXPECT_THAT(totals(converted), ElementsAre("10 USD"));
  EXPECT_EQ(value("Symbol,Qty,Currency\nA,2,USD\n", {in_cents}).unvalued, 1);
}

TEST_F(Valuing, ConvertsBothSpellingsOfPenceToOneTotal) {
  const Decimal price{500, 0};
  const Valuation converted =
      value("A,1\nB,1\n", {quote("A", price, {}, "GBp", 1), quote("B", price, {}, "GBX", 1)}, "GBX");
  ASSERT_EQ(converted.unvalued, 0);
  EXPECT_THAT(totals(converted), ElementsAre("1000 GBX"));
}

TEST_F(Valuing, FallsBackPastMissingPricesAndMarkers) {
  const Valuation valuation =
      value("A,3\nB,-2\nC,1\n",
            {quote("A", Decimal{110, 2}, Decimal{9, 2}, "USD", 100),
             quote("B", Decimal{0, 2}, Decimal{5, 2}, "USD", 1), quote("C", {}, Decimal{-700, 2}, "USD", 1)});
  EXPECT_THAT(totals(valuation), ElementsAre("322.9 USD"));
  EXPECT_EQ(valuation.positions[1].price_field, "close");
  EXPECT_EQ(valuation.unvalued, 0);
}

TEST_F(Valuing, CountsNothingMissingAsZeroOrOne) {
  const Decimal price{100, 2};
  const Valuation valuation =
      value("A,1\nB,1\nC,1\nD,1\nE,1\nF,5\n", {{"A"},
                                               quote("B", Decimal{0, 2}, {}, "USD", 1),
                                               quote("C", price, {}, {}, 1),
                                               quote("D", price, {}, "USD", {}),
                                               quote("E", price, {}, "USD", 0),
                                               quote("F", price, {}, "USD", 1)});
  std::vector<std::string> problems;
  for (const Position& position : valuation.positions) problems.push_back(position.problem);
  EXPECT_THAT(problems, ElementsAre("not in the feed", "no price", "no currency", "no multiplier",
                                    "no multiplier", ""));
  EXPECT_EQ(valuation.unvalued, 5);
  EXPECT_THAT(totals(valuation), ElementsAre("5 USD"));
}

TEST_F(Valuing, DoubtsAMatchInAnotherCurrencyThanTheFileStates) {
  const Valuation valuation = value("Ticker,Shares,Currency\nA,1,USD\nB,1,USD\n",
                                    {quote("A", 7, {}, "USD", 1), quote("B", 9, {}, "CHF", 1)});
  EXPECT_THAT(totals(valuation), ElementsAre("7 USD"));
  EXPECT_EQ(valuation.positions[1].problem, "in CHF, not USD: give an alias");
}

TEST_F(Valuing, ConvertsOnlyCurrenciesWithARate) {
  const std::string holdings = "Symbol,Quantity\nA,1\nB,1\nC,1\nEuros,10\n";
  const Decimal price{250, 2};
  const std::vector<Record> records = {quote("A", price, {}, "USD", 1),
                                       quote("B", price, {}, "EUR", 1),
                                       quote("C", price, {}, "JPY", 1),
                                       quote("EUR/USD", Decimal{111, 2}, {}, {}, {}),
                                       {"JPY/USD"}};
  EXPECT_THAT(totals(value(holdings, records)), ElementsAre("12.5 EUR", "2.5 JPY", "2.5 USD"));
  EXPECT_THAT(totals(value(holdings, records, "USD")), ElementsAre("16.375 USD", "2.5 JPY"));
  EXPECT_THAT(value(holdings, records, "USD").conversions,
              ElementsAre(testing::Field(&Conversion::problem, ""),
                          testing::Field(&Conversion::problem, "the feed has no price for 'JPY/USD'")));
}

TEST_F(Valuing, PutsTheLargestTotalFirst) {
  const Valuation valuation =
      value("A,1\nB,1\nC,9\n",
            {quote("A", 1, {}, "EUR", 1), quote("B", 1, {}, "EUR", 1), quote("C", 1, {}, "USD", 1)});
  EXPECT_THAT(totals(valuation), ElementsAre("9 USD", "2 EUR"));
}

TEST_F(Valuing, IsPartialWhileAPublisherOfItsKeysIsSilent) {
  Valuation valuation = value("A,1\n", {quote("A", 1, {}, "USD", 1)});
  EXPECT_FALSE(valuation.partial());
  valuation.stamp.silent_publishers = {"ticks"};
  EXPECT_TRUE(valuation.partial());
}

TEST(PricesThatMayStandForNone, AreNotValuedUnlessTheRulesSayWhatTheyAre) {
  const auto value_at = [](std::int64_t last, const std::string& rule = "") {
    const FeedInfo info{
        1, {{"last", Type::kInt}, {"close", Type::kInt}}, R"({"price": ["last", "close"])" + rule + "}"};
    const auto portfolio = std::make_shared<Portfolio>(
        Portfolio{.holdings = {{.quantity = Amount(Decimal{2, 0})}}, .basis = Basis::kStandard});
    const Valuation valuation = value_portfolio(portfolio, pricing_rules(info),
                                                {.fields = info.fields, .records = {{"A", true, {last, 5}}}});
    return valuation.partial() ? valuation.positions.at(0).problem : valuation.totals.at(0).value.text();
  };
  for (const std::int64_t mark : {-1, -999, 999'999, 2'147'483'647})
    EXPECT_THAT(value_at(mark), testing::HasSubstr("may stand for none"));
  EXPECT_EQ(value_at(-10), "-20");
  EXPECT_EQ(value_at(-1, R"(, "true_prices": ["-1.00"])"), "-2");
  EXPECT_EQ(value_at(-1, R"(, "no_value": ["-1"])"), "10");
}

TEST(HaltedRates, AreNamedIfTheyConvertATotal) {
  const FeedInfo info{1,
                      {{"last", Type::kInt}, {"phase", Type::kText}},
                      R"({"price": "last", "default_currency": "EUR", "rate_key": "{from}{to}",
                          "cross_currency": "USD", "status": "phase", "normal_status": "open"})"};
  const auto portfolio = std::make_shared<Portfolio>(
      Portfolio{.holdings = {{.quantity = Amount(Decimal{2, 0})}}, .basis = Basis::kStandard});
  const Answer answer{.fields = info.fields,
                      .records = {{"A", true, {5, "open"}},
                                  {"EURUSD", true, {2, "halted"}},
                                  {"EURJPY"},
                                  {"JPYUSD", true, {4, "auction"}},
                                  {"EURCHF", true, {3, "open"}},
                                  {"CHFEUR", true, {1, "halted"}}}};
  const auto remarks = [&](const char* currency) {
    return value_portfolio(portfolio, pricing_rules(info), answer, currency).unusual_rates;
  };
  using testing::Pair;
  EXPECT_THAT(remarks("USD"), ElementsAre(Pair("EURUSD", "halted")));
  EXPECT_THAT(remarks("JPY"), ElementsAre(Pair("EURUSD", "halted"), Pair("JPYUSD", "auction")));
  EXPECT_THAT(remarks("CHF"), ElementsAre());
}

TEST(DroppedKeys, AreCountedAndNamedAndMakeTheTotalPartial) {
  const FeedInfo info{1, {{"last", Type::kInt}, {"dropped_on", Type::kInt}}, R"({"price": "last"})"};
  const PricingRules rules = pricing_rules(info);
  EXPECT_THAT(rules.fields(), ElementsAre("last", "dropped_on"));
  const Holding holding{.quantity = Amount(Decimal{2, 0})};
  const auto portfolio =
      std::make_shared<Portfolio>(Portfolio{.holdings = {holding, holding}, .basis = Basis::kStandard});
  const Valuation valuation =
      value_portfolio(portfolio, rules,
                      {.fields = info.fields, .records = {{"A", true, {5, {}}}, {"B", true, {7, 20250225}}}});
  EXPECT_EQ(valuation.totals.at(0).value.text(), "24");
  EXPECT_EQ(valuation.positions[1].dropped_on, "2025-02-25");
  EXPECT_EQ(valuation.dropped, 1);
  EXPECT_TRUE(valuation.partial());
}

TEST(PricingRules, RefusesRulesThatDoNotFitTheFeed) {
  for (const char* rules :
       {"", "[]", R"({"price": "currency"})", R"({"price": "mid"})", R"({"price": 3})",
        R"({"price": "last", "no_value": "none"})", R"({"price": "last", "rate_key": "{from}"})",
        R"({"price": "last", "multipler": "lot"})", R"({"price": "last", "no_value": 9223372036.854775807})",
        R"({"price": "last", "default_multiplier": 0})", R"({"price": "last", "default_multiplier": "-1"})",
        R"({"price": "last", "no_value": 9999999999.999999999})"}) {
    EXPECT_THROW(pricing_rules(feed(rules)), InputError) << rules;
  }
  const char* const exact = R"({"price": "last", "no_value": [0.0, 99999999.99, "9999999999.999999999"]})";
  EXPECT_EQ(pricing_rules(feed(exact)).no_values.size(), 3);
  EXPECT_THAT(pricing_rules(feed(""), {"close"}).fields(), ElementsAre("close"));
}

}  // namespace
}  // namespace kestrel::valuation
