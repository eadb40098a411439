#include "terminal/forms/sheet_csv.h"

#include <gmock/gmock.h>

#include "terminal/forms/answer_csv.h"
#include "terminal/forms/json_forms.h"

namespace kestrel::forms {
namespace {

using testing::HasSubstr;

TEST(Sheet, TextStaysText) {
  for (const std::string text : {"", "AAPL", "K0001", "BRK.B", "GC=F", "Apple Inc. 2030"})
    EXPECT_EQ(kept_as_text(text), text);
  for (const std::string text :
       {"=USD", "+1", "-A1", "@SUM(A1)", "00700", "1E5", "MAR26", "Sept 2", "März-26", "true", " =1", "＝1"})
    EXPECT_EQ(kept_as_text(text), "=\"" + text + '"');
  EXPECT_EQ(kept_as_text("=\"&A1\n"), R"(="=""&A1"&CHAR(10)&"")");
  EXPECT_EQ(kept_as_text(std::string(251, '1')), "=\"" + std::string(250, '1') + R"("&"1")");
}

TEST(SheetText, HoldsNothingThatAnotherSeparatorCouldTurnIntoAFormula) {
  for (const char separator : {';', '|', '\t', '\n', '\r'}) {
    EXPECT_EQ(kept_as_text(std::string("Acme") + separator + "=6*7"),
              "=\"Acme\"&CHAR(" + std::to_string(separator) + ")&\"=6*7\"");
  }
}

TEST(Sheet, HasDatesAsDatesAndAQueryHasNoFormulas) {
  using namespace std::chrono_literals;
  const Timestamp day(1'727'308'800s);
  const Answer answer{
      .fields = {{"expiry", FieldInfo::Type::kTimestamp, 0, 1}},
      .records = {{"00700", true, {day}}, {"B", true, {day + 61s}}, {"C", true, {day + 5'900us}}}};
  EXPECT_THAT(to_sheet(answer), HasSubstr(R"("=""00700""","2024-09-26",)"));
  EXPECT_THAT(to_sheet(answer), HasSubstr(R"("B","2024-09-26 00:01:01",)"));
  EXPECT_THAT(to_sheet(answer), HasSubstr(R"("C","2024-09-26 00:00:00.005",)"));
  EXPECT_THAT(to_sheet(answer, SheetFormat::kTsv), HasSubstr("\n\"00700\"\t\"2024-09-26\"\t"));
}

TEST(Sheet, HasNoNumberThatCouldPassForThousands) {
  using valuation::Amount;
  const Answer answer{.fields = {{"last", FieldInfo::Type::kDecimal, 3, 1}},
                      .records = {{"A", true, {Decimal{12'345, 3}}}}};
  EXPECT_THAT(to_sheet(answer), HasSubstr(R"("A","12.3450",)"));
  EXPECT_THAT(to_sheet(answer, SheetFormat::kCsv, ','), HasSubstr(R"("A","12,3450",)"));
  const valuation::Holding holding{
      .symbol = "A", .quantity = Amount(Decimal{1'001, 3}), .has_quantity = true};
  const Amount worth(Decimal{12'357'345, 3});
  const valuation::Valuation valuation{.totals = {{"EUR", worth}},
                                       .positions = {{.holding = &holding, .price = worth, .value = worth}}};
  for (const std::string& table : {to_sheet(valuation), to_csv(valuation)}) {
    EXPECT_THAT(table, HasSubstr(R"("1.0010","12357.3450",,,"12357.3450")"));
    EXPECT_THAT(table, testing::Not(HasSubstr(R"(.345")")));
  }
}

TEST(Sheet, SaysWhatItsTotalLacks) {
  const valuation::Valuation valuation{.stamp = {.closed_markets = {{"(others)"}}},
                                       .portfolio = std::make_shared<valuation::Portfolio>(
                                           valuation::Portfolio{.basis = valuation::Basis::kStandard}),
                                       .totals = {{"EUR"}},
                                       .conversions = {{"EUR", "USD"}}};
  EXPECT_THAT(to_sheet(valuation), HasSubstr(R"("PARTIAL total")"));
  EXPECT_THAT(to_sheet(valuation), HasSubstr("no rate from EUR to USD; closed markets not yet known"));
}

TEST(Forms, NoneCallsAKeyOfAnotherChannelAbsent) {
  const Answer answer{
      .stamp = {.version = 7},
      .fields = {{"bid", FieldInfo::Type::kDecimal, 2, 1}},
      .records = {{"A", true, {Decimal{-150, 2}}}, {"B"}, {.key = "C", .status = KeyStatus::kNotHeard}},
      .left_out = {{"options", "O", "P", KeyStatus::kNotEntitled}}};
  EXPECT_THAT(to_json(answer), HasSubstr(R"({"key":"B","values":null},{"key":"C","status":"not_heard"})"));
  EXPECT_THAT(to_json(answer),
              HasSubstr(R"([{"channel":"options","start":"O","end":"P","status":"not_entitled"}])"));
  EXPECT_THAT(to_csv(answer), testing::EndsWith("\"B\",,\"0\"\n\"C\",,\"not_heard\""));
  EXPECT_THAT(to_sheet(answer),
              HasSubstr(R"("A","-1.50","present","7","1970-01-01 00:00:00","channel options not_entitled")"));
  EXPECT_THAT(to_sheet(answer), HasSubstr(R"("C",,"not_heard","7")"));
}

}  // namespace
}  // namespace kestrel::forms
