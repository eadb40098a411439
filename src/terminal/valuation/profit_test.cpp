#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/record/basics.h"
#include "base/record/utc_text.h"
#include "expected_failure.h"
#include "terminal/valuation/holdings_date.h"
#include "terminal/valuation/reader.h"
#include "terminal/valuation/valuation.h"

namespace kestrel::valuation {
namespace {

using testing::HasSubstr;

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
                            "multiplier": "lot", "action_date": "split", "rate_key": "{from}{to}"})",
                        "",
                        offset};
    const Sheet sheet = read_holdings(csv::whole_text(holdings));
    Answer answer{.fields = info.fields};
    answer.stamp.time = now;
    answer.stamp.age = age;
    for (const Row& row : sheet.rows) {
      if (const std::string& key = row.cells.front(); records.contains(key))
        answer.records.push_back({key, true, records.at(key)});
    }
    answer.records.push_back({"EURUSD", true, {2, 1, "USD", 1, {}}});
    Market market;
    learn_quotes(market, pricing_rules(info), answer);
    Layout layout = standard_layout(sheet).value();
    if (!last_column.empty()) layout.tables[0].columns.back().means = last_column;
    const Reading reading = read_by_layout(sheet, layout, {{"Money", "cash:USD"}}, market);
    const auto portfolio =
        std::make_shared<Portfolio>(Portfolio{.holdings = reading.holdings, .basis = Basis::kStandard});
    return value_portfolio(portfolio, pricing_rules(info), answer, currency, HoldingsDate(as_of));
  }

  static Timestamp time_of(const std::string& text) {
    return parse_time_option("", text.find('T') == std::string::npos ? text + "T00:00:00Z" : text);
  }

  /// What the first line that is not valued says to give.
  std::string advice(const std::string& holdings, const std::string& as_of = "") {
    for (const Position& position : value(holdings, "", as_of).positions) {
      const std::size_t option = position.problem.find("--as-of ");
      if (option != std::string::npos) return position.problem.substr(position.problem.find(' ', option) + 1);
    }
    return {};
  }

  /// The first line's gain, or else why it has none.
  std::string gain(const std::string& holdings) {
    const Valuation valuation = value(holdings);
    const Position& first = valuation.positions.at(0);
    EXPECT_FALSE(valuation.partial()) << holdings;
    EXPECT_EQ(valuation.profit_parts.size(), 3) << holdings;
    return first.profit.gain ? first.profit.gain->text() : first.holding->cost_doubt;
  }

  Timestamp now = time_of("2201-01-01");
  Duration age{};
  std::string offset = "Z";
  std::string last_column;  ///< Its role, if its owner has chosen one.

  static std::string text_of(const Profit& profit) {
    const auto text = [](const std::optional<Amount>& amount) { return amount ? amount->text() : "?"; };
    return fmt::format("{} {} {}", text(profit.cost), text(profit.gain), text(profit.day_change));
  }

  std::map<std::string, std::vector<Cell>> records = {
      {"A", {12, 10, "USD", 1, {}}},   {"OPT", {3, 4, "USD", 100, {}}}, {"E", {7, 6, "EUR", 1, {}}},
      {"L", {250, 240, "GBp", 1, {}}}, {"NEW", {5, 0, "USD", 1, {}}},   {"ODD", {5, -1, "USD", 1, {}}}};
};

TEST_F(Profits, AllowForShortsMultipliersCashAndRates) {
  for (const auto& [role, holdings] :
       {std::pair("quoted cost", "Symbol,Qty,Avg Cost\nA,10,8.5\nOPT,-2,5\nE,1,4\nMoney,50,\n"),
        {"contract cost", "Symbol,Qty,Avg Cost\nA,10,8.5\nOPT,-2,500\nE,1,4\nMoney,50,\n"},
        {"local cost", "Symbol,Qty,Cost Basis\nA,10,85\nOPT,-2,1000\nE,1,4\nMoney,50,\n"},
        {"", "Symbol,Qty,Buy Price,Cost Basis\nA,10,8.5,$85\nOPT,-2,5,-1000\nE,1,4,4\nMoney,50,,\n"}}) {
    last_column = role;
    const Valuation valuation = value(holdings, "USD");
    EXPECT_EQ(text_of(valuation.positions.at(0).profit), "85 35 20");
    EXPECT_EQ(text_of(valuation.positions.at(1).profit), "-1000 400 200");
    EXPECT_EQ(valuation.totals.at(0).value.text(), "-416");
    EXPECT_EQ(text_of(valuation.totals.at(0).profit), "-857 441 222");
  }
}

TEST_F(Profits, OfATotalAreUnknownIfThoseOfAnyLineAre) {
  for (const char* cost : {"", "€5", "5%", "1.2E+06", "1.500"}) {
    const Valuation valuation = value(fmt::format("Symbol,Qty,Cost Basis\nOPT,1,{}\nA,1,8\n", cost));
    EXPECT_EQ(text_of(valuation.totals.at(0).profit), "? ? -98") << cost;
    EXPECT_EQ(text_of(valuation.positions.at(1).profit), "8 4 2") << cost;
  }
  for (const char* key : {"NEW", "ODD"})
    EXPECT_EQ(text_of(value(fmt::format("Symbol,Qty,Avg Cost\nA,1,8\n{},1,5\n", key)).totals.at(0).profit),
              "13 4 ?");
  EXPECT_EQ(value("Symbol,Qty,Cost\nA,1,8\n").profit_parts.size(), 1);
}

TEST_F(Profits, NeedTheCostsCurrency) {
  EXPECT_EQ(gain("Symbol,Qty,Cost Basis\nL,100,£200.00\n"), "its cost is in £, and its price in GBp");
  EXPECT_THAT(gain("Symbol,Qty,Cost Basis\nL,100,$200.00\n"), HasSubstr("its cost is in $"));
  EXPECT_EQ(gain("Symbol,Qty,Cost Basis\nL,100,20000p\n"), "5000");
  for (const char* holdings : {"Symbol,Qty,Cost Basis\nL,100,200.00\n", "Symbol,Qty,Avg Cost\nL,100,2.00\n",
                               "Symbol,Qty,Value,Cost Basis\nE,100,763.00,720\n",
                               "Symbol,Qty,Currency,Value,Cost Basis\nE,100,EUR,763.00,720\n",
                               "Symbol,Qty,Currency,Value,Cost Basis\nE,100,EUR,$763.00,720\n",
                               "Symbol,Qty,Price,Value,Cost Basis\nE,100,7.63,763.00,720\nA,1,12,12,8\n",
                               "Symbol,Qty,Currency,Price,Value,Cost Basis\nE,100,EUR,7.00,714.00,720\n",
                               "Symbol,Qty,Price,Value,Avg Cost\nE,100,7.00,763.00,7.20\n",
                               "Symbol,Qty,Cost Basis\nE,100,720\nA,1,8\n"})
    EXPECT_THAT(gain(holdings), HasSubstr("may be in another currency")) << holdings;
  for (const char* holdings :
       {"Symbol,Qty,Price,Value,Cost Basis\nE,100,7.13,713.40,720\n",
        "Symbol,Qty,Currency,Price,Value,Cost Basis\nE,100,EUR,7.13,713.40,720\nA,1,USD,12,12,8\n",
        "Symbol,Qty,Value,Cost Basis\nE,100,€713.40,720\n", "Symbol,Qty,Value,Cost Basis\nE,100,700.00,720\n",
        "Symbol,Qty,Value,Cost Basis\nE,100,763.00,€720\n",
        "Symbol,Qty,Currency,Cost Basis\nE,100,EUR,720\nA,1,USD,8\n",
        "Symbol,Qty,Avg Cost\nE,100,7.2\nA,1,8\n"})
    EXPECT_EQ(gain(holdings), "-20") << holdings;
}

TEST_F(Profits, NeedTheCostsUnit) {
  EXPECT_THAT(gain("Symbol,Qty,Avg Cost\nOPT,2,120.00\n"), HasSubstr("'quoted cost' or 'contract cost'"));
  EXPECT_THAT(gain("Symbol,Qty,Cost Basis\nA,0,1500\n"), HasSubstr("no quantity"));
  EXPECT_THAT(gain("Symbol,Qty,Avg Cost\nA,10,0.0000\n"), HasSubstr("may stand for none"));
  for (const char* holdings :
       {"Symbol,Qty,Avg Cost,Cost Basis\nA,100,9,9\n", "Symbol,Qty,Avg Cost,Buy Price\nA,1,8.00,9.00\n"})
    EXPECT_THAT(gain(holdings), HasSubstr("different costs"));
  EXPECT_EQ(gain("Symbol,Qty,Avg Cost,Cost Basis\nA,3,3.33,10.00\n"), "26");
  EXPECT_EQ(gain("Symbol,Qty,Avg Cost,Cost Basis\nOPT,2,120.00,240.00\n"), "360");
  EXPECT_EQ(gain("Symbol,Qty,Cost Basis\nA,0,0\n"), "0");
}

TEST_F(Profits, NeedTheCostsSign) {
  for (const char* holdings : {"Symbol,Qty,Avg Cost\nA,-10,-25\n", "Symbol,Qty,Avg Cost\nA,10,(25)\n",
                               "Symbol,Qty,Cost Basis\nA,10,-250\n"})
    EXPECT_THAT(gain(holdings), HasSubstr("the minus on its cost")) << holdings;
  for (const char* holdings : {"Symbol,Qty,Avg Cost\nA,-10,25\n", "Symbol,Qty,Cost Basis\nA,-10,-250\n"})
    EXPECT_EQ(gain(holdings), "130") << holdings;
}

TEST_F(Profits, ATotalThatLacksARateIsPartial) {
  EXPECT_FALSE(value("A,1\nE,1\nL,1\n").partial());
  EXPECT_FALSE(value("A,1\nE,1\n", "USD").partial());
  EXPECT_TRUE(value("A,1\nE,1\nL,1\n", "USD").partial());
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
  EXPECT_EQ(advice(held), "A@2030-01-31/10");
  EXPECT_THROW(value(held, "", "2030-02-01"), InputError);
  EXPECT_FALSE(value(held, "", "A@2030-01-31/10").partial());
  records.at("OPT").back() = time_of("2030-01-31");
  EXPECT_EQ(value(held, "", "2030-01-31T11:00:00Z,A@2030-01-31/10").unvalued, 1U);
  EXPECT_FALSE(value(held, "", "OPT@2030-01-31/4,A@2030-01-31/10").partial());
  records.at("A").back() = time_of("2030-02-01");
  EXPECT_EQ(value(held, "", "OPT@2030-01-31/4,A@2030-01-31/10").unvalued, 1U);
  EXPECT_THAT(value(held, "", "A@2030-02-01/10").positions[0].problem, HasSubstr("still to come"));
}

TEST_F(Profits, ASecondSplitOfOneDayIsNoticed) {
  now = time_of("2030-01-31T12:00:00Z");
  for (const auto& [first, second] :
       {std::pair("2030-01-31T08:00:00Z", "2030-01-31T11:00:00Z"), {"2030-01-31", "2030-01-31"}}) {
    records.at("A") = {12, 10, "USD", 1, time_of(first)};
    const std::string as_of = advice("A,20\n");
    EXPECT_FALSE(value("A,20\n", "", as_of).partial());
    records.at("A") = {6, 5, "USD", 1, time_of(second)};
    EXPECT_TRUE(value("A,20\n", "", as_of).partial());
  }
  // With no previous close, two splits of one bare day leave the record that one would.
  records.at("NEW").back() = time_of("2030-01-31");
  EXPECT_THAT(value("NEW,1\n", "", "NEW@2030-01-31").positions[0].problem,
              HasSubstr("once that day is over"));
}

TEST_F(Profits, ABareDayIsADayUnderAnyOffset) {
  for (const std::string zone : {"+05:30", "-05:00", "+14:00", "-12:00"}) {
    offset = zone;
    records.at("A").back() = time_of("2030-01-31T00:00:00" + zone);
    for (const std::string& as_of : {std::string("2030-01-31"), "2030-01-31T23:59:59" + zone})
      EXPECT_THAT(value("A,20\n", "", as_of).positions[0].problem, HasSubstr("on 2030-01-31."))
          << as_of << zone;
    EXPECT_EQ(advice("A,20\n"), "2030-02-01");
    for (const std::string& as_of : {std::string("2030-02-01"), "2030-02-01T00:00:00" + zone})
      EXPECT_FALSE(value("A,20\n", "", as_of).partial()) << as_of << zone;
    records.at("A").back() = time_of("2030-01-31T01:00:01" + zone);
    EXPECT_TRUE(value("A,20\n", "", "2030-01-31").partial()) << zone;
  }
}

TEST_F(Profits, OneAdviceLetsEverySplitIn) {
  now = time_of("2030-01-31T12:00:00Z");
  records["X,Y"] = records.at("A");
  const std::string held = "A,1\nE,1\nOPT,1\n\"X,Y\",1\n";
  std::mt19937 dice(1);
  for (int story = 0; story < 2000; ++story) {
    offset = std::array{"Z", "+05:30", "-08:00"}.at(dice() % 3);
    for (const char* key : {"A", "E", "OPT", "X,Y"}) {
      const std::string day = fmt::format("2030-01-{}T00:00:00", 29 + dice() % 3);
      const Timestamp start = time_of(day + (dice() % 2 == 0 ? offset : "Z"));
      const Timestamp date = dice() % 2 == 0 ? start
                                             : start + std::chrono::minutes(30 * (dice() % 96)) -
                                                   std::chrono::seconds(dice() % 2);
      records.at(key).back() = std::min(date, now);
    }
    const std::string as_of = advice(held, dice() % 2 == 0 ? "" : "2030-01-30");
    if (as_of.empty()) continue;
    ASSERT_FALSE(value(held, "", as_of).partial()) << story << ": " << as_of;
  }
}

TEST(Splits, StopAPriceThatIsOlderThanThey) {
  using Type = FieldInfo::Type;
  const FeedInfo info{1,
                      {{"last", Type::kInt}, {"traded", Type::kTimestamp}, {"split", Type::kTimestamp}},
                      R"({"price": "last", "price_time": "traded", "action_date": "split"})"};
  const auto portfolio =
      std::make_shared<Portfolio>(Portfolio{.holdings = {{.key = "A"}}, .basis = Basis::kStandard});
  const auto is_valued = [&](const char* traded, const char* split) {
    Answer answer{.fields = info.fields,
                  .records = {{"A", true, {5, Profits::time_of(traded), Profits::time_of(split)}}}};
    answer.stamp.time = Profits::time_of("2030-02-02");
    return !value_portfolio(portfolio, pricing_rules(info), answer, "", HoldingsDate("2030-02-01")).partial();
  };
  EXPECT_FALSE(is_valued("2030-01-30T16:00:00Z", "2030-01-31"));
  EXPECT_FALSE(is_valued("2030-01-31T08:59:59Z", "2030-01-31T09:00:00Z"));
  EXPECT_TRUE(is_valued("2030-01-31T09:00:00Z", "2030-01-31"));
  EXPECT_TRUE(is_valued("2030-01-31T09:00:00Z", "2030-01-31T09:00:00.5Z"));
}

TEST(Splits, StopAPriceFromBeforeThemThoughTheFeedDatesNoPrice) {
  using Type = FieldInfo::Type;
  const FeedInfo info{
      1, {{"last", Type::kInt}, {"split", Type::kTimestamp}}, R"({"price": "last", "action_date": "split"})"};
  const auto portfolio =
      std::make_shared<Portfolio>(Portfolio{.holdings = {{.key = "A"}}, .basis = Basis::kStandard});
  Answer answer{.fields = info.fields, .records = {{"A", true, {5, Profits::time_of("2030-01-31")}}}};
  const auto is_valued_on = [&](const char* day, const char* as_of) {
    answer.stamp.time = Profits::time_of(day);
    return !value_portfolio(portfolio, pricing_rules(info), answer, "", HoldingsDate(as_of)).partial();
  };
  ASSERT_FALSE(is_valued_on("2030-02-02", "2030-01-29")) << "holdings from before it are still stopped";
  expect_failure("has not traded", [&] {
    EXPECT_FALSE(is_valued_on("2030-02-02", "2030-02-01")) << "the share has not traded since";
  });
}

TEST_F(Profits, EveryItemOfTheDateCounts) {
  records.at("A").back() = time_of("2030-01-31");
  EXPECT_FALSE(value("A,20\n", "", "E@2030-01-31/6, 2030-02-01").partial());
  for (const char* bad :
       {"A@2030-01-31,20300201", "2030-01-31,2030-02-01", "A@20300131", "A@2030-01-31/1,A@2030-01-31/2"})
    EXPECT_THROW(HoldingsDate{bad}, InputError) << bad;
}

TEST_F(Profits, ASplitThatWasStoredIn1970IsNotTakenForOld) {
  records.at("A").back() = Timestamp(std::chrono::nanoseconds(20'300'131));
  EXPECT_TRUE(value("A,20\n", "", "2030-01-01").partial());
  EXPECT_FALSE(value("A,20\n", "", advice("A,20\n")).partial());
}

TEST_F(Profits, NoHoldingsAreValuedAtPricesFromBeforeTheirSplit) {
  now = time_of("2030-01-31T12:00:00Z");
  age = std::chrono::days(9);
  for (const Cell& earlier : {Cell(), Cell(time_of("2020-01-01"))}) {
    records.at("A").back() = earlier;
    for (const char* as_of : {"2030-02-01", "2030-01-31T12:00:01Z", "2030-01-01,A@2030-01-31/5"})
      EXPECT_TRUE(value("A,20\n", "", as_of).partial()) << as_of;
    EXPECT_FALSE(value("A,20\n", "", advice("A,20\n", "2030-02-01")).partial());
  }
}

}  // namespace
}  // namespace kestrel::valuation
