// An answer about one portfolio holds for its later files, and gives no other its total.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "expected_failure.h"
#include "terminal/proposer/test_desk.h"

namespace kestrel::valuation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

/// A layout as 0.6.0 saved it, with a column of sides and then `rest`.
SavedLayout earlier_layout(const std::string& shorts, const std::string& rest) {
  const Layout layout =
      parse_layout(fmt::format("format = 1\n[[tables]]\ncolumns = [{{header = 'Instr', is = 'symbol'}}, "
                               "{{header = 'Pos', is = 'quantity'}}, "
                               "{{header = 'Dir', values = {{long = 'count', short = '{}'}}}}]\n{}",
                               shorts, rest));
  return {layout_name(layout), layout};
}

TEST(Portfolios, AChoiceOnShortCashReachesNoShortShares) {
  for (const char* later_name : {"book", "another", ""}) {
    for (const auto& [choice, total] :
         {std::pair("owed USD", "3000 USD"), {"skip", "4000 USD"}, {"count", "5000 USD"}}) {
      Desk desk = named_desk();
      Answers answers = {{"Dir:Short", choice}, {"line 3", "cash USD"}};
      if (answers["Dir:Short"] == "skip") answers.erase("line 3");
      ASSERT_EQ(desk.confirm("Instr,Pos,Dir / MSFT,10,Long / CASH,1000,Short", answers), total);
      desk.file.portfolio = later_name;
      const std::string shares = "Instr,Pos,Dir / AAPL,100,Long / MSFT,10,Short";
      EXPECT_EQ(desk.confirm(shares), "'Dir:Short' is still open") << choice << " " << later_name;
      EXPECT_EQ(desk.confirm(shares, {{"Dir:Short", "minus"}}), "16000 USD");
    }
  }
}

TEST(Portfolios, AWordOfSidesIsOfferedNoCashAndItsSignHoldsForAll) {
  Desk desk;
  const std::string text = "Instr,Pos,Dir / AAPL,100,Long / MSFT,10,Short";
  desk.value(text);
  const std::vector<Question> questions = desk.questions();
  EXPECT_THAT(std::ranges::find(questions, "Dir:Short", &Question::id)->choices,
              ElementsAre("count", "minus", "skip"));
  ASSERT_EQ(desk.confirm(text, {{"Dir:Short", "minus"}}), "16000 USD");
  EXPECT_EQ(desk.value("Instr,Pos,Dir / KO,1,Short"), "-60 USD");
}

TEST(Portfolios, RowsThatOneLeavesOutAreAQuestionForEveryOther) {
  Desk desk;
  const std::string start = "Instr,Pos,Dir / AAPL,1,Long / MSFT,";
  ASSERT_EQ(desk.confirm(start + "1,Short", {{"Dir:Short", "minus"}}), "-200 USD");
  desk.file.portfolio = "longs";
  ASSERT_EQ(desk.confirm(start + "2,Short", {{"Dir:Short", "skip"}}), "200 USD");
  EXPECT_EQ(desk.value(start + "3,Short / KO,1,Short"), "200 USD");
  desk.file.portfolio = "";
  EXPECT_EQ(desk.confirm(start + "3,Short"), "'Dir:Short' is still open");
  EXPECT_EQ(desk.confirm(start + "3,Short", {{"Dir:Short", "count"}}), "1400 USD");
  EXPECT_EQ(desk.confirm(start + "4,Short"), "'Dir:Short' is still open");
}

TEST(Portfolios, AWordThatWasCountedOnNoPositiveRowAsksAtItsFirst) {
  for (const char* later_name : {"book", "another"}) {
    for (const auto& [quantity, choice] : {std::pair("-5", ""), {"0", ""}, {"3", "skip"}, {"3", "minus"}}) {
      Desk desk = named_desk();
      const std::string start = "Symbol,Art,Qty / AAA,Kauf,10 / ";
      Answers answers = {{"Art", "listed"}, {"Art:Kauf", "count"}, {"Art:Leer", "count"}};
      if (*choice != 0) answers["line 3"] = choice;
      desk.confirm(start + "BBB,Leer," + quantity, answers);
      ASSERT_FALSE(desk.last.partial()) << quantity << choice;
      desk.file.portfolio = later_name;
      const bool closes_short = desk.file.portfolio == "book" && std::string_view(choice) == "minus";
      EXPECT_EQ(desk.value(start + "KO,Leer,-1"), closes_short ? "unconfirmed 40 USD" : "40 USD");
      EXPECT_EQ(desk.confirm(start + "KO,Leer,1"), "'Art:Leer' is still open") << quantity << choice;
      EXPECT_EQ(desk.confirm(start + "KO,Leer,1", {{"Art:Leer", "count"}}), "160 USD");
      EXPECT_EQ(desk.value(start + "T,Leer,1"), "120 USD");
    }
  }
}

TEST(Portfolios, NorIsATitleSharedUntilAShareHasShownItsChoice) {
  const std::string start = "Symbol,Qty / AAA,10 / ";
  for (const auto& [rows, answers, later] :
       {std::tuple("Leer / BBB,-5", Answers{{"line 3", "skip"}}, "Leer / BBB,4"),
        {"Margin / USD,50", {{"line 3", "minus below"}, {"line 4", "cash USD"}}, "Margin / BBB,4"},
        {"BBB,", {{"line 3", "skip"}}, "KO,1 / BBB,"}}) {
    Desk desk = named_desk();
    desk.confirm(start + rows, answers);
    ASSERT_FALSE(desk.last.partial()) << rows;
    ASSERT_EQ(desk.confirm(start + "Ende", {{"line 3", "skip"}}), "100 USD");
    desk.file.portfolio = "another";
    EXPECT_THAT(desk.confirm(start + later), HasSubstr("is still open")) << later;
  }
}

TEST(Portfolios, AMinusOnANegativeRowNegatesNoLaterPositiveOne) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Qty / AAA,10 / BBB,-2", {{"line 3", "minus"}}), "60 USD");
  // Nor does it in the total that is shown while the question is open.
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,10 / BBB,2"), "unconfirmed 140 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,10 / BBB,2"), "'line 3' is still open");
}

TEST(Portfolios, AShortWithNoMarkIsAskedAboutAfterEachTradeInIt) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Qty / AAA,30 / BBB,5", {{"line 3", "minus"}}), "200 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / BBB,5 / AAA,30"), "200 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,30 / BBB,7"), "'line 3' is still open");
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,30 / BBB,7", {{"line 3", "count"}}), "440 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,30 / BBB,5"), "400 USD");
}

TEST(Portfolios, AShortWithNoMarkIsNotKeptForALongOfTheSameQuantity) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Qty / AAA,30 / BBB,5", {{"line 3", "minus"}}), "200 USD");
  // A trade in AAA gives the same file whether BBB is still short, or was closed and bought long.
  const std::string later = "Symbol,Qty / AAA,40 / BBB,5";
  EXPECT_EQ(desk.confirm(later), "'line 3' is still open");
  EXPECT_EQ(desk.confirm(later, {{"line 3", "minus"}}), "300 USD");
  EXPECT_EQ(desk.confirm(later + " / T,1", {{"line 3", "count"}}), "520 USD");
  EXPECT_EQ(desk.value(later), "500 USD");
}

TEST(Portfolios, ARoleThatChangedNoRowIsAskedAboutOnceItDoes) {
  for (const auto& [role, unseen] : {std::pair("subtract", "0"),
                                     {"subtract", "-2"},
                                     {"quantity", "-2"},
                                     {"quantity", ""},
                                     {"free", "0"},
                                     {"free", ""},
                                     {"multiplier", ""},
                                     {"cost", ""}}) {
    for (const char* later_name : {"book", "another"}) {
      SCOPED_TRACE(fmt::format("{} of '{}' for {}", role, unseen, later_name));
      Desk desk = named_desk();
      const std::string start = "Instr,Pos,Lent,Px / AAA,10,";
      desk.confirm(start + unseen + ",10", {{"Pos", "quantity"}, {"Lent", role}, {"Px", "price"}});
      ASSERT_FALSE(desk.last.partial());
      desk.file.portfolio = later_name;
      desk.value(start + unseen + ",11");
      EXPECT_FALSE(desk.last.partial());
      EXPECT_EQ(desk.confirm(start + "1,10"), "'Lent' is still open");
      desk.confirm(start + "1,10", {{"Lent", role}, {"line 2", "count"}});
      ASSERT_FALSE(desk.last.partial());
      desk.file.portfolio = "a third";
      desk.value(start + "1,11");
      EXPECT_FALSE(desk.last.partial());
    }
  }
}

TEST(Portfolios, AChoiceOnARowOfNoQuantityIsAskedAboutOnceItHasOne) {
  for (const Answers& answers : {Answers{{"St:x", "minus"}},
                                 {{"St:x", "skip"}},
                                 {{"St:x", "times 100"}},
                                 {{"St:x", "count"}, {"line 3", "skip"}},
                                 {{"St:x", "count"}, {"line 3", "times 100"}}}) {
    Desk desk = named_desk();
    Answers all = answers;
    all.insert({{"Pos", "quantity"}, {"Px", "price"}, {"St", "listed"}, {"St:y", "count"}});
    ASSERT_EQ(desk.confirm("Instr,Pos,St,Px / AAA,10,y,10 / BBB,0,x,20", all), "100 USD");
    EXPECT_THAT(desk.confirm("Instr,Pos,St,Px / AAA,10,y,10 / BBB,5,x,20"), HasSubstr("is still open"));
  }
}

TEST(Portfolios, ASkippedSecurityIsNamedAndAskedAboutAfterATradeInIt) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Qty / AAA,10 / BBB,5", {{"line 3", "skip"}}), "100 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / AAA,20 / BBB,5"), "200 USD");
  EXPECT_THAT(desk.last.portfolio->skipped_holdings, ElementsAre("5 of BBB"));
  EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,20 / BBB,6"), "'line 3' is still open");
}

/// Sections of longs and shorts, of which some are empty or left out.
struct Sections {
  struct Section {
    std::string title;
    int sign = 1;
  };
  std::string text;
  std::map<std::string, std::string> right;  ///< The choice on each title.
  std::vector<std::string> empty;            ///< The questions on those with no rows.
  int total = 0;

  Sections(std::span<const Section> sections, bool has_titles_above, std::mt19937& dice) {
    std::vector<std::string> lines;
    bool has_header = !has_titles_above;
    if (has_header) lines.emplace_back("Instr,Pos");
    const std::size_t filled = dice() % sections.size();
    for (std::size_t number = 0; number < sections.size(); ++number) {
      const bool has_rows = number == filled || dice() % 3 == 0;
      if (!has_rows && dice() % 3 == 0) continue;
      lines.push_back(sections[number].title);
      const std::string id = fmt::format("line {}", lines.size());
      right[id] = sections[number].sign < 0 ? "minus below" : "count below";
      if (!has_rows) empty.push_back(id);
      if (!has_rows) continue;
      if (!std::exchange(has_header, true)) lines.emplace_back("Instr,Pos");
      const auto [key, price] =
          std::array{std::pair("AAA", 10), std::pair("BBB", 20), std::pair("KO", 60)}.at(number);
      const int quantity = 1 + static_cast<int>(dice() % 9);
      lines.push_back(fmt::format("{},{}", key, quantity));
      total += sections[number].sign * price * quantity;
    }
    text = fmt::to_string(fmt::join(lines, " / "));
  }
};

TEST(Portfolios, NoMistakeOnAnEmptySectionGivesALaterFileAWrongTotal) {
  std::mt19937 dice(1);
  int complete = 0;
  for (int story = 0; story < 400; ++story) {
    std::vector<Sections::Section> kinds = {{"Alpha", 1}, {"Omega", -1}, {"Gamma", 1}};
    std::ranges::shuffle(kinds, dice);
    const bool has_titles_above = dice() % 2 == 0;
    Desk desk = named_desk();
    std::string past;
    for (int day = 0; day < 4; ++day) {
      Sections file(kinds, has_titles_above, dice);
      const std::string right = fmt::format("{} USD", file.total);
      const std::string total = desk.value(file.text);
      past += "\n" + file.text;
      if (!desk.last.partial()) {
        ++complete;
        ASSERT_EQ(total, right) << past;
        continue;
      }
      // Its owner checks each total, and so makes only the mistakes that leave it right.
      Answers answers = file.right;
      for (const std::string& id : file.empty)
        answers[id] = std::array{"skip", "minus below", "count below"}.at(dice() % 3);
      if (desk.value(file.text, answers) != "unconfirmed " + right) answers = file.right;
      past += fmt::format(" {}", fmt::join(answers, " "));
      desk.confirm(file.text, answers);
    }
  }
  EXPECT_GT(complete, 50);
}

TEST(Portfolios, NoneTakesTheGainOfTheStandardFormatFromAnother) {
  const auto gain_of = [](const Desk& desk) {
    return desk.last.totals.at(0).profit.gain.value_or(Amount()).text();
  };
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Qty,Avg Cost / AAA,10,9 / AAA,5,8", {{"repeats", "add"}}), "150 USD");
  EXPECT_EQ(gain_of(desk), "20");
  for (const char* role : {"free", "cost", "contract cost"}) {
    desk.file.portfolio = role;
    ASSERT_EQ(desk.confirm("Symbol,Qty,Avg Cost / AAA,10,9", {{"Avg Cost", role}}), "100 USD") << role;
    desk.file.portfolio = "another";
    EXPECT_EQ(desk.value("Symbol,Qty,Avg Cost / BBB,10,15"), "200 USD") << role;
    EXPECT_EQ(gain_of(desk), "50") << role;
  }
  EXPECT_EQ(desk.value("Symbol,Qty,Cost Basis / BBB,-10,-250"), "-200 USD");
  EXPECT_EQ(gain_of(desk), "50");
  ASSERT_EQ(desk.confirm("Instr,Pos,Paid (USD) / SAP,1,190", {{"Pos", "quantity"}, {"Paid (USD)", "cost"}}),
            "200 EUR");
  EXPECT_EQ(desk.last.positions.at(0).holding->cost_doubt, "its cost is in USD, and its price in EUR");
}

TEST(Portfolios, ASignThatTheFileLacksHoldsOnlyForTheAmountThatWasShown) {
  for (const auto& [row, choice, other] : {std::tuple("Margin,,{}", "owed USD", "cash USD"),
                                           {"CASH,{},", "owed USD", "cash USD"},
                                           {"CASH,0,{}", "owed USD", "cash USD"},
                                           {"AAA,{1},", "times -1", "count"}}) {
    SCOPED_TRACE(row);
    Desk desk = named_desk();
    const auto file = [&](int shares, int amount) {
      const std::string line = fmt::format(fmt::runtime(row), amount, amount / 10);
      return fmt::format("Symbol,Qty,Value / CCC,{},{} / {}\n", shares, 100 * shares, line);
    };
    ASSERT_EQ(desk.confirm(file(10, 300), {{"line 3", choice}}), "700 USD");
    EXPECT_EQ(desk.value(file(20, 300)), "unconfirmed 1700 USD");
    EXPECT_EQ(desk.value(file(10, 200)), "unconfirmed 800 USD");
    EXPECT_THAT(desk.open(), ElementsAre("line 3"));
    EXPECT_EQ(desk.confirm(file(10, 200), {{"line 3", choice}}), "800 USD");
    EXPECT_EQ(desk.confirm(file(10, 300)), "'line 3' is still open");
    EXPECT_EQ(desk.confirm(file(10, 100), {{"line 3", other}}), "1100 USD");
    EXPECT_EQ(desk.value(file(10, 200)), "1200 USD");
  }
}

TEST(Portfolios, AnAnswerOnOneDebtSettlesNoOtherWithItsWords) {
  Desk desk = named_desk();
  const std::string start = "Symbol,Qty,Value / CCC,10,1000 / ";
  ASSERT_EQ(
      desk.confirm(start + "Margin,,100 / Margin,,200", {{"line 3", "owed USD"}, {"line 4", "owed USD"}}),
      "700 USD");
  EXPECT_EQ(desk.confirm(start + "Margin,,110 / Margin,,210", {{"line 3", "owed USD"}}),
            "'line 4' is still open");
}

TEST(Portfolios, ADebtThatTheFileMarksMayChange) {
  Desk desk = named_desk();
  const std::string start = "Instr,Pos,Dir / MSFT,10,Long / AAA,1,Short / CASH,";
  ASSERT_EQ(desk.confirm(start + "1000,Short", {{"Dir:Short", "minus"}, {"line 4", "owed USD"}}), "2990 USD");
  EXPECT_EQ(desk.value(start + "900,Short"), "3090 USD");
  EXPECT_EQ(desk.confirm(start + "900,Long"), "'line 4' is still open");
}

TEST(Portfolios, AShortIsAskedAboutOnceItsValueTurnsOrItsCostChanges) {
  Desk desk = named_desk();
  const std::string start = "Symbol,Qty,Avg Cost,Value / AAA,30,9,300 / BBB,5,";
  ASSERT_EQ(desk.confirm(start + "22,-100", {{"line 3", "minus"}, {"Avg Cost", "unit cost"}}), "200 USD");
  EXPECT_EQ(desk.value(start + "22,-101"), "200 USD");
  EXPECT_EQ(desk.confirm(start + "22,100"), "'line 3' is still open");
  EXPECT_EQ(desk.confirm(start + "19,-100"), "'line 3' is still open");
}

TEST(Portfolios, ASkippedSecurityIsAskedAboutOnceItsValueTurns) {
  Desk desk = named_desk();
  const std::string start = "Symbol,Qty,Value / AAA,30,300 / BBB,5,";
  ASSERT_EQ(desk.confirm(start + "-100", {{"line 3", "skip"}}), "300 USD");
  EXPECT_EQ(desk.value(start + "-101"), "300 USD");
  EXPECT_EQ(desk.confirm(start + "100"), "'line 3' is still open");
}

TEST(Portfolios, AMinusEndsWithItsShort) {
  for (const auto& [first, choice, total] : {std::tuple("minus", "count", "400 USD"),
                                             {"minus", "minus", "200 USD"},
                                             {"times -1", "count", "400 USD"}}) {
    Desk desk = named_desk();
    const std::string both = "Symbol,Qty / AAA,30 / BBB,5";
    ASSERT_EQ(desk.confirm(both, {{"line 3", first}}), "200 USD");
    EXPECT_EQ(desk.value("Symbol,Qty / AAA,30"), "unconfirmed 300 USD");
    EXPECT_THAT(desk.last.portfolio->assumed, Contains("The short in 'BBB' is closed."));
    EXPECT_EQ(desk.confirm("Symbol,Qty / AAA,30"), "300 USD");
    EXPECT_EQ(desk.value("Symbol,Qty / AAA,31"), "310 USD");
    EXPECT_EQ(desk.confirm(both), "'line 3' is still open");
    EXPECT_EQ(desk.confirm(both, {{"line 3", choice}}), total);
  }
}

TEST(Portfolios, ATitleIsAskedAboutAtTheFirstShareThatShowsItsChoice) {
  const std::string start = "Symbol,Qty / AAA,10 / Margin / ";
  for (const auto& [rows, answers] :
       {std::pair("USD,50", Answers{{"line 3", "minus below"}, {"line 4", "cash USD"}}),
        {"KO,-5", {{"line 3", "skip"}}}}) {
    for (const auto& [choice, total, next] :
         {std::tuple("minus below", "20 USD", "40 USD"), {"count below", "180 USD", "160 USD"}}) {
      Desk desk = named_desk();
      const std::string first = desk.confirm(start + rows, answers);
      ASSERT_FALSE(desk.last.partial()) << first;
      EXPECT_EQ(desk.confirm(start + "BBB,4"), "'line 3' is still open") << rows;
      EXPECT_EQ(desk.confirm(start + "BBB,4", {{"line 3", choice}}), total) << rows;
      EXPECT_EQ(desk.value(start + "T,3"), next) << rows;
    }
  }
}

TEST(Portfolios, AChoiceThatAnotherHadOverruledIsNotShared) {
  const std::string sides = "Instr,Pos,Dir / AAA,10,Long / ";
  const std::string states = "Instr,Pos,Dir,St / AAA,10,Long,open / ";
  const std::string shut = "Instr,Pos,St / AAA,10,open / Watched / ";
  for (const auto& [first, answers, later] :
       {std::tuple(states + "BBB,5,Short,shut",
                   Answers{{"Dir:Short", "count"}, {"St:open", "count"}, {"St:shut", "skip"}},
                   states + "BBB,4,Short,open"),
        {states + "BBB,5,Short,shut",
         {{"Dir:Short", "minus"}, {"St:open", "count"}, {"St:shut", "skip"}},
         states + "BBB,4,Short,open"},
        {states + "BBB,5,Short,lent",
         {{"Dir:Short", "minus"}, {"St:open", "count"}, {"St:lent", "minus"}},
         states + "BBB,4,Long,lent"},
        {states + "BBB,-5,Short,lent",
         {{"Dir:Short", "minus"}, {"St:open", "count"}, {"St:lent", "minus"}},
         states + "BBB,4,Long,lent"},
        {sides + "Shut / BBB,5,Short",
         {{"Dir:Short", "count"}, {"line 3", "skip below"}},
         sides + "BBB,4,Short"},
        {sides + "Sold / BBB,5,Short",
         {{"Dir:Short", "count"}, {"line 3", "minus below"}},
         sides + "BBB,4,Short"},
        {shut + "BBB,5,idea",
         {{"St:open", "count"}, {"St:idea", "skip"}, {"line 3", "skip"}},
         shut + "BBB,4,open"}}) {
    Desk desk = named_desk();
    desk.confirm(first, answers);
    ASSERT_FALSE(desk.last.partial()) << first;
    desk.file.portfolio = "another";
    EXPECT_THAT(desk.confirm(later), HasSubstr("is still open")) << later;
  }
}

TEST(Portfolios, AWordThatStandsOnlyOnShortsIsAskedAboutOnceAtItsFirstLong) {
  Desk desk = named_desk();
  const std::string start = "Instr,Pos,Dir,Book / AAA,100,Long,Own / ";
  ASSERT_EQ(desk.confirm(
                start + "BBB,5,Short,Lent",
                {{"Dir:Short", "minus"}, {"Book", "listed"}, {"Book:Own", "count"}, {"Book:Lent", "count"}}),
            "900 USD");
  for (const char* name : {"book", "another"}) {
    desk.file.portfolio = name;
    EXPECT_EQ(desk.value(start + "KO,1,Short,Lent"), "940 USD");
    EXPECT_THAT(desk.value(start + "KO,1,Long,Lent"), HasSubstr("unconfirmed"));
  }
  EXPECT_EQ(desk.confirm(start + "KO,1,Long,Lent", {{"Book:Lent", "count"}}), "1060 USD");
  desk.file.portfolio = "a third";
  EXPECT_EQ(desk.value(start + "T,1,Long,Lent"), "1020 USD");
}

TEST(Portfolios, OneSwitchesOffNoCheckOfTheStandardFormatForTheRest) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Quantity,Price / AAPL,1,30", {{"Price", "free"}}), "200 USD");
  desk.file.portfolio = "another";
  EXPECT_EQ(desk.value("Symbol,Quantity,Price / IBM,1,100"), "100 USD");
  desk.value("Symbol,Quantity,Price / IBM,1,1000 / T,1,20");
  EXPECT_TRUE(desk.last.partial());
}

TEST(Portfolios, TheTitleOfAnEmptySectionIsAskedAboutAtItsFirstShare) {
  for (const char* later_name : {"book", "another"}) {
    for (const std::string subtitle : {"", "Shares / "}) {
      Desk desk = named_desk();
      const std::string start = "Instr,Pos / Sold / " + subtitle;
      const std::string end = "Bought / " + subtitle + "AAA,10";
      Answers skips = {{"line 2", "skip"}, {"line 3", "skip"}};
      if (!subtitle.empty()) skips["line 4"] = "skip";
      ASSERT_EQ(desk.confirm(start + end, skips), "100 USD");
      desk.file.portfolio = later_name;
      EXPECT_EQ(desk.value(start + end + "0"), "1000 USD");
      EXPECT_THAT(desk.confirm(start + "BBB,4 / " + end), HasSubstr("is still open")) << subtitle;
      desk.confirm(start + "BBB,4 / " + end, {{subtitle.empty() ? "line 2" : "line 3", "skip"}});
      ASSERT_FALSE(desk.last.partial()) << subtitle;
      desk.file.portfolio = "a third";
      EXPECT_EQ(desk.value(start + "BBB,5 / " + end), "200 USD");
    }
  }
}

TEST(Portfolios, TheTitleOfAnEmptySectionIsAskedAboutAtItsFirstSubtitle) {
  Desk desk = named_desk();
  const std::string end = "Bought / Shares / AAA,10";
  ASSERT_EQ(
      desk.confirm("Instr,Pos / Sold / " + end, {{"line 2", "skip"}, {"line 3", "skip"}, {"line 4", "skip"}}),
      "100 USD");
  desk.file.portfolio = "another";
  const std::string later = "Instr,Pos / Sold / Shares / BBB,4 / " + end;
  EXPECT_EQ(desk.confirm(later), "'line 2' is still open");
  ASSERT_EQ(desk.confirm(later, {{"line 2", "skip"}}), "180 USD");
  EXPECT_EQ(desk.value(later + "0"), "1080 USD");
}

TEST(Portfolios, OneGivesTheStandardHeadersNoOtherMeaningForTheRest) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Quantity / AAA,10", {{"Quantity", "subtract"}}), "-100 USD");
  EXPECT_EQ(desk.value("Symbol,Quantity / AAA,20"), "-200 USD");
  desk.file.portfolio = "another";
  EXPECT_THAT(desk.value("Symbol,Quantity / BBB,5"), HasSubstr("unconfirmed"));
  EXPECT_EQ(desk.confirm("Symbol,Quantity / BBB,5", {{"Quantity", "quantity"}}), "100 USD");
}

TEST(Portfolios, EachChoosesItsOwnDecimalMarkInTheStandardFormat) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Quantity / AAA,1.500", {{"decimal mark", ","}}), "15000 USD");
  desk.file.portfolio = "another";
  EXPECT_EQ(desk.value("Symbol,Quantity / BBB,5"), "100 USD");
  EXPECT_EQ(desk.confirm("Symbol,Quantity / BBB,2.500"), "'decimal mark' is still open");
  EXPECT_EQ(desk.confirm("Symbol,Quantity / BBB,2.500", {{"decimal mark", "."}}), "50 USD");
  desk.file.portfolio = "book";
  EXPECT_EQ(desk.value("Symbol,Quantity / AAA,2.500"), "25000 USD");
}

TEST(Portfolios, CashOfOneSettlesNoneOfAnother) {
  Desk desk;
  const std::string dollars = "Instr,Pos / AAPL,100 / CASH,5000";
  ASSERT_EQ(desk.confirm(dollars, {{"line 3", "cash USD"}}), "25000 USD");
  const std::string mixed = "Instr,Pos / MSFT,10 / CASH,7000 / CASH,300";
  desk.value(mixed);
  EXPECT_THAT(desk.open(), ElementsAre("line 3", "line 4"));
  EXPECT_EQ(desk.confirm(mixed, {{"line 3", "cash USD"}, {"line 4", "cash EUR"}}), "11000 USD; 300 EUR");
  EXPECT_EQ(desk.value(dollars), "25000 USD");
  EXPECT_EQ(desk.confirm("Instr,Pos / AAPL,100 / CASH,300"), "'line 3' is still open");
}

TEST(Portfolios, EachNameKeepsItsChoicesThroughTrades) {
  Desk desk;
  const auto as = [&](const char* name) -> Desk& {
    desk.file.portfolio = name;
    return desk;
  };
  const std::string today = "Symbol,Qty / AAA,30 / BBB,5 / CASH,7";
  const std::string tomorrow = "Symbol,Qty / CASH,9 / KO,1 / BBB,5";
  ASSERT_EQ(as("Hedge").confirm(today, {{"line 3", "minus"}, {"line 4", "cash USD"}}), "207 USD");
  ASSERT_EQ(as("../Pensión").confirm(today, {{"line 3", "count"}, {"line 4", "cash EUR"}}), "400 USD; 7 EUR");
  EXPECT_EQ(as("Hedge").value(tomorrow), "unconfirmed -31 USD");
  EXPECT_THAT(desk.open(), ElementsAre("line 4"));
  EXPECT_EQ(as("../Pensión").value(tomorrow), "160 USD; 9 EUR");
  for (const char* name : {"Hegde", ""}) {
    as(name).value(today);
    EXPECT_THAT(desk.open(), ElementsAre("line 3", "line 4")) << name;
  }
}

TEST(Portfolios, ALotWithAChoiceOfItsOwnAsksOnceItChanges) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Qty / BBB,7 / BBB,5",
                         {{"line 2", "count"}, {"line 3", "minus"}, {"repeats", "add"}}),
            "40 USD");
  EXPECT_EQ(desk.confirm("Symbol,Qty / BBB,7 / BBB,6"), "'line 3' is still open");
}

TEST(Portfolios, ACheckIsOverruledOnlyForTheQuantityThatWasShown) {
  Desk desk = named_desk();
  ASSERT_EQ(desk.confirm("Symbol,Qty,Value / AAA,10,100 / BBB,5,900", {{"line 3", "count"}}), "200 USD");
  EXPECT_EQ(desk.value("Symbol,Qty,Value / AAA,10,100 / BBB,6,900"), "partial 100 USD");
}

TEST(Portfolios, AnAliasBelongsToItsRow) {
  for (const char* text : {"Instr,Name,Pos / SAN,Sanofi,100 / SAN,Banco Santander,1000 / SAP,SAP SE,10",
                           "Instr,Pos / SAN,100 / SAN,1000 / SAP,10"}) {
    Desk desk;
    desk.value(text, {{"alias line 2", "EEE"}});
    EXPECT_EQ(desk.last.unvalued, 1U);
    EXPECT_EQ(desk.last.portfolio->review.value().rows.at(2).alias_id, "alias line 3");
    EXPECT_EQ(desk.confirm(text, {{"alias line 2", "EEE"}, {"alias line 3", "TEF"}}), "6500 EUR");
  }
}

TEST(Portfolios, AnAliasPassesToNoOther) {
  Desk desk;
  const std::string first = "Instr,Pos / SAP,10 / SAN,100";
  ASSERT_EQ(desk.confirm(first, {{"alias SAN", "EEE"}}), "2500 EUR");
  const std::string second = "Instr,Pos / ALV,10 / SAN,1000";
  EXPECT_EQ(desk.value(second), "partial 3000 EUR");
  EXPECT_EQ(desk.confirm(second, {{"alias SAN", "TEF"}}), "7000 EUR");
  EXPECT_EQ(desk.value(first), "2500 EUR");
}

TEST(Portfolios, NorIsItsSymbolThenTakenUnaskedForTheFeeds) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Symbol,Qty / T,10", {{"alias T", "EEE"}}), "50 EUR");
  EXPECT_EQ(desk.confirm("Symbol,Qty / T,11"), "'line 2' is still open");
  EXPECT_EQ(desk.confirm("Symbol,Qty / T,11", {{"alias T", "EEE"}}), "55 EUR");
}

TEST(Portfolios, AChoiceThatIsTakenBackLeavesNoQuestionForOthers) {
  Desk desk;
  ASSERT_EQ(desk.confirm("Symbol,Qty / BBB,5", {{"line 2", "minus"}}), "-100 USD");
  ASSERT_EQ(desk.confirm("Symbol,Qty / BBB,5", {{"line 2", "count"}}), "100 USD");
  EXPECT_EQ(desk.value("Symbol,Qty / BBB,6"), "120 USD");
}

TEST(Portfolios, OneIsAskedOnceIfAnotherGivesAWordAnotherSign) {
  Desk desk = named_desk();
  const std::string text = "Symbol,Qty,Side / AAA,30,L / BBB,5,S";
  ASSERT_EQ(desk.confirm(text, {{"Side:L", "count"}, {"Side:S", "count"}}), "400 USD");
  desk.file.portfolio = "another";
  ASSERT_EQ(desk.confirm(text, {{"Side:S", "minus"}}), "200 USD");
  desk.file.portfolio = "book";
  EXPECT_EQ(desk.value(text), "unconfirmed 400 USD");
  EXPECT_THAT(desk.last.portfolio->assumed, Contains(HasSubstr("'Side:s' is minus")));
  EXPECT_EQ(desk.confirm(text), "400 USD");
}

TEST(Portfolios, AMinusOnCashPricesNoShare) {
  Desk desk;
  const std::string text = "Instr,Pos / AAPL,100 / Cash,1000";
  EXPECT_EQ(desk.value(text, {{"line 3", "minus"}}), "unconfirmed 19000 USD");
  for (const char* choice : {"minus", "times 100"})
    EXPECT_EQ(desk.confirm(text, {{"line 3", choice}}), "'line 3' is still open") << choice;
  EXPECT_EQ(desk.confirm(text, {{"line 3", "minus"}, {"alias Cash", "KO"}}), "-40000 USD");
}

TEST(Portfolios, AnAliasToCashNeedsACurrency) {
  Desk desk{.file = {.aliases = {{"Money", "cash:euros"}}}};
  EXPECT_EQ(desk.value("AAA,10 / Money,50"), "partial 100 USD");
  EXPECT_THAT(desk.last.positions.back().problem, HasSubstr("three letters"));
}

TEST(EarlierLayouts, KeepTheirColumnsAndSigns) {
  Desk desk{.file = {.layouts = {earlier_layout("minus", "[aliases]\nT = 'EEE'")}}};
  EXPECT_EQ(desk.value("Instr,Pos,Dir / AAPL,100,Long / MSFT,10,Short"), "16000 USD");
}

TEST(EarlierLayouts, AskAgainAboutEveryOtherChoice) {
  const std::string text = "Instr,Pos,Dir / T,10,Long / MSFT,10,Short";
  for (const auto& [shorts, rest, open] :
       {std::tuple("owed USD", "", "Dir:Short"),
        {"skip", "", "Dir:Short"},
        {"minus", "[aliases]\nT = 'EEE'", "line 2"},
        {"minus", "[lines]\n't, long, <number>' = 'cash USD'", "line 2"}}) {
    Desk desk{.file = {.layouts = {earlier_layout(shorts, rest)}}};
    EXPECT_EQ(desk.value(text), "unconfirmed -3800 USD") << shorts << rest;
    EXPECT_THAT(desk.open(), ElementsAre(open));
    EXPECT_EQ(desk.confirm(text, {{"Dir:Short", "minus"}, {"line 2", "count"}}), "-3800 USD");
  }
}

TEST(EarlierLayouts, HoldWholeIfTheyAreGivenForTheFile) {
  Desk desk{.file = {.layouts = {earlier_layout("skip", "[aliases]\nT = 'EEE'")}}};
  desk.file.layouts[0].is_given = true;
  EXPECT_EQ(desk.value("Instr,Pos,Dir / T,10,Long / MSFT,10,Short"), "50 EUR");
}

TEST(Codes, AColumnThatIsFreedPassesItsRoleToNoOther) {
  Desk desk;
  EXPECT_EQ(desk.confirm(
                "Symbol,Quantity,Last,Days to Last Trading Day / AAA,100,C10.00,252.0 / BBB,50,20.00,161.0 / "
                "T,25,20.00,42.0 / CCC,10,100.00,7.0",
                {{"Last", "free"}}),
            "3500 USD");
}

TEST(Codes, CoverNoGuessThatOnlyAChoiceHasLedTo) {
  Desk desk;
  const std::string text = "Symbol,Qty / AAA,10 / Symbol,Contracts,Strike / BBB,5,25 / Cash USD,7,1";
  desk.value(text);
  const std::string code = desk.last.portfolio->code;
  desk.value(text, {{"column 1 of table 2", "symbol"}, {"Contracts", "quantity"}});
  ASSERT_THAT(desk.open(), ElementsAre());
  EXPECT_THAT(obstacle_to_confirming(*desk.last.portfolio, code), HasSubstr("another guess"));
  EXPECT_EQ(obstacle_to_confirming(*desk.last.portfolio, desk.last.portfolio->code), "");
}

}  // namespace
}  // namespace kestrel::valuation
