#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/record/basics.h"
#include "base/record/utc_text.h"
#include "expected_failure.h"
#include "terminal/valuation/holdings_date.h"
#include "terminal/valuation/reader.h"
#include "terminal/valuation/valuation.h"

namespace kestrel::valuation {
namespace {

struct Profits : testing::Test {
  Valuation value(const std::string& holdings, const std::string& currency = "",
                  const std::string& as_of = "") {
    using Type = FieldInfo::Type;
    const FeedInfo info{1,
                        {{"last", Type::kInt},
                         {"close", Type::kInt},
                         {"ccy", Type::kText},
                         {"lot", Type::kInt},
                         {"split", Type::kTimestamp}},
                        R"({"price": "last", "previous_close": "close", "no_value": 0, "currency": "ccy",
                            "multiplier": "lot", "action_date": "split", "rate_key": "{from}{to}"})"};
    const Sheet sheet = read_holdings(csv::whole_text(holdings));
    Answer answer{.fields = info.fields};
    answer.stamp.time = now;
    for (const Row& row : sheet.rows) {
      if (const std::string& key = row.cells.front(); records.contains(key))
        answer.records.push_back({key, true, records.at(key)});
    }
    answer.records.push_back({"EURUSD", true, {2, 1, "USD", 1, {}}});
    Market market;
    learn_quotes(market, pricing_rules(info), answer);
    const Reading reading =
        read_by_layout(sheet, standard_layout(sheet).value(), {{"Money", "cash:USD"}}, market);
    const auto portfolio =
        std::make_shared<Portfolio>(Portfolio{.holdings = reading.holdings, .basis = Basis::kStandard});
    return value_portfolio(portfolio, pricing_rules(info), answer, currency, HoldingsDate(as_of));
  }

  static Timestamp time_of(const std::string& text) {
    return parse_time_option("", text.find('T') == std::string::npos ? text + "T00:00:00Z" : text);
  }

  Timestamp now = time_of("2201-01-01");

  static std::string text_of(const Profit& profit) {
    const auto text = [](const std::optional<Amount>& amount) { return amount ? amount->text() : "?"; };
    return fmt::format("{} {} {}", text(profit.cost), text(profit.gain), text(profit.day_change));
  }

  std::map<std::string, std::vector<Cell>> records = {{"A", {12, 10, "USD", 1, {}}},
                                                      {"OPT", {3, 4, "USD", 100, {}}},
                                                      {"E", {7, 6, "EUR", 1, {}}},
                                                      {"NEW", {5, 0, "USD", 1, {}}},
                                                      {"ODD", {5, -1, "USD", 1, {}}}};
};

TEST_F(Profits, AllowForShortsMultipliersCashAndRates) {
  for (const char* holdings :
       {"Symbol,Qty,Avg Cost\nA,10,8.5\nOPT,-2,5\nE,1,4\nMoney,50,\n",
        "Symbol,Qty,Cost Basis\nA,10,85\nOPT,-2,1000\nE,1,4\nMoney,50,\n",
        "Symbol,Qty,Buy Price,Cost Basis\nA,10,1,$85\nOPT,-2,1,-1000\nE,1,1,4\nMoney,50,,\n"}) {
    const Valuation valuation = value(holdings, "USD");
    EXPECT_EQ(text_of(valuation.positions.at(0).profit), "85 35 20");
    EXPECT_EQ(text_of(valuation.positions.at(1).profit), "-1000 400 200");
    EXPECT_EQ(valuation.totals.at(0).value.text(), "-416");
    EXPECT_EQ(text_of(valuation.totals.at(0).profit), "-857 441 222");
  }
}

TEST_F(Profits, OfATotalAreUnknownIfThoseOfAnyLineAre) {
  for (const char* cost : {"", "€5", "5%", "1.2E+06", "1.500"}) {
    const Valuation valuation = value(fmt::format("Symbol,Qty,Avg Cost\nOPT,1,{}\nA,1,8\n", cost));
    EXPECT_EQ(text_of(valuation.totals.at(0).profit), "? ? -98") << cost;
    EXPECT_EQ(text_of(valuation.positions.at(1).profit), "8 4 2") << cost;
  }
  for (const char* key : {"NEW", "ODD"})
    EXPECT_EQ(text_of(value(fmt::format("Symbol,Qty,Avg Cost\nA,1,8\n{},1,5\n", key)).totals.at(0).profit),
              "13 4 ?");
  EXPECT_EQ(value("Symbol,Qty,Cost\nA,1,8\n").profit_parts.size(), 1);
  EXPECT_EQ(value("Symbol,Qty,Avg Cost,Buy Price\nA,1,8,9\n").profit_parts.size(), 1);
}

TEST_F(Profits, NoLineIsValuedUntilItsHoldingsAreFromAfterItsSplit) {
  for (const auto& [action, after] :
       {std::pair("2030-01-31", "2030-02-01"), {"2030-01-31T08:00:00.5Z", "2030-01-31T08:00:01Z"}}) {
    records.at("A").back() = time_of(action);
    for (const char* as_of : {"", "2030-01-30", "2030-01-31", "2030-01-31T08:00:00Z"}) {
      const Valuation valuation = value("A,10\nOPT,1\n", "", as_of);
      EXPECT_TRUE(valuation.partial()) << as_of;
      EXPECT_EQ(valuation.totals.at(0).value.text(), "300");
      EXPECT_THAT(valuation.positions[0].problem, testing::EndsWith(std::string("--as-of ") + after));
    }
    EXPECT_FALSE(value("A,20\nOPT,1\n", "", after).partial());
  }
  records.at("A").back() = Timestamp::max();
  EXPECT_TRUE(value("A,20\n", "", "2200-01-01").partial());
  for (const char* bad : {"today", "2030-02-30", "31.01.2030", "2030-01-31T08:00:00"})
    EXPECT_THROW(HoldingsDate{bad}, InputError) << bad;
}

TEST_F(Profits, ASplitThatIsNotOverIsNamedAndCoversNoOther) {
  now = time_of("2030-01-31T12:00:00Z");
  records.at("A").back() = time_of("2030-01-31");
  const std::string held = "A,20\nOPT,1\n";
  EXPECT_THAT(value(held).positions[0].problem, testing::EndsWith("--as-of A@2030-01-31"));
  EXPECT_THROW(value(held, "", "2030-02-01"), InputError);
  EXPECT_FALSE(value(held, "", "A@2030-01-31").partial());
  records.at("OPT").back() = time_of("2030-01-31");
  EXPECT_EQ(value(held, "", "2030-01-31T11:00:00Z,A@2030-01-31").unvalued, 1U);
  EXPECT_FALSE(value(held, "", "OPT@2030-01-31,A@2030-01-31").partial());
  records.at("A").back() = time_of("2030-02-01");
  EXPECT_EQ(value(held, "", "OPT@2030-01-31,A@2030-01-31").unvalued, 1U);
}

TEST_F(Profits, ASecondSplitOfOneDayIsNoticed) {
  now = time_of("2030-01-31T12:00:00Z");
  const auto notices_the_second = [&](const std::string& first, const char* second) {
    records.at("A").back() = time_of(first);
    EXPECT_FALSE(value("A,20\n", "", "A@" + first).partial());
    records.at("A").back() = time_of(second);
    return value("A,20\n", "", "A@" + first).partial();
  };
  EXPECT_TRUE(notices_the_second("2030-01-31T08:00:00Z", "2030-01-31T11:00:00Z"));
  // Under a bare day, two splits leave the record that one would.
  const bool by_the_day = notices_the_second("2030-01-31", "2030-01-31");
  expect_failure("it passes", [&] { EXPECT_TRUE(by_the_day) << "it passes for the first"; });
}

}  // namespace
}  // namespace kestrel::valuation
