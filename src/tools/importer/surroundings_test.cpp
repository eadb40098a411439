#include "tools/importer/surroundings.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tools/importer/outline_doubts.h"
#include "tools/importer/row_walk.h"
#include "tools/importer/table_file.h"

namespace kestrel::importer {
namespace {

using testing::HasSubstr;

/// In `layout`, each @ stands for ten records with a bid of 2.
Surroundings around(std::string_view layout) {
  const Schema schema = schema_from_json(
      R"({"key": "symbol", "fields": [{"name": "symbol", "type": "text"}, {"name": "bid", "type": "int"}]})");
  std::string text;
  int records = 0;
  for (const char letter : layout) {
    if (letter == '@' && records == 0) text += "symbol,bid\n";
    for (int left = letter == '@' ? 10 : 0; left > 0; --left) text += fmt::format("K{},2\n", ++records);
    if (letter != '@') text += letter;
  }
  TableFile table(csv::whole_text(text), {.separator = ',', .trusted = true}, {"symbol", "bid"});
  std::vector<std::string> notes;
  walk_rows(table, 0, notes, [&](const csv::TableRow& /*row*/) {
    table.add_values(schema, {"K", std::int64_t{2}});
  });
  return table.passed_over().surroundings();
}

/// As a feed gives it back.
Outline remembered(const Outline& outline) {
  Bytes bytes;
  Writer out(bytes);
  outline.write(out);
  Reader in(bytes);
  return Outline::read(in);
}

/// The keys that today's file lacks are the last ones.
std::string doubt(std::string_view usual, std::string_view today) {
  const Outline before = remembered(around(usual).outline());
  const Outline now = around(today).outline();
  const std::uint64_t dropped = before.records - std::min(before.records, now.records);
  return doubt_of_outline(now, before, {dropped, dropped}).value_or("");
}

using Days = std::initializer_list<std::pair<std::string_view, std::string_view>>;

TEST(Surroundings, AreTheSameWithOtherDatesNumbersAndCodes) {
  for (const auto& [usual, today] : Days{
           {"@@@Generated in 31 ms", "@@Generated in 1.2 seconds"},
           {"Report no: 56\n@@@", "Report no: 57\n@@"},
           {"Report no: 19\n@@@", "Report no: 20\n@@"},
           {"Report no: 30\n@@@", "Report no: 31\n@@"},
           {"Report 19\n@@@", "Report 20\n@@"},
           {"Prices of 30 instruments\n@@@", "Prices of 20 instruments\n@@"},
           {"@@@Zeilen: 32", "@@Zeilen: 22"},
           {"Prices for Friday 7 March 2025 9:00 AM EST\n@@@",
            "Prices for Monday 10 March 2025 1:00 PM EDT\n@@"},
           {"Kurse vom Freitag 28. Februar 2025\n@@@", "Kurse vom Montag 3. März 2025\n@@"},
           {"2025年2月28日の終値\n@@@", "2025年3月3日の終値\n@@"},
           {"Run: 9f1c2a7e-abcd-4e11\n@@@", "Run: e0b1d2c3-77a1-face\n@@"},
           {"Notowania z 28 lutego 2025\n@@@", "Notowania z 3 marca 2025\n@@"},
           {"@@@@@@Total,120.00", "@@@@@Total,100.00"},
           {"@@@@@@Total,120.00", "@@@@Total,80.00"},
           {"Positionen per 28.Feb.2022\n@@@", "Positionen per 01.März2022\n@@"},
           {"@@@MD5: 9e0a7d9d372bb6826bd81d3542a419d6", "@@MD5: e4d919c291d3fb1ca168ffaddf22cbd7"},
           {"Run: 550e8400-e29b-0abc-a716-446655440000\n@@@",
            "Run: f47ac10b-face-4372-a567-0e02b2c3d479\n@@"},
           {"Made 18:00:00 +0000\n@@@", "Made 18:00:00 +0100\n@@"},
           {"New listings today: 0\n@@@", "New listings today: 2\n@@"},
           {"Kurse vom 30. Mai 2025\n@@@", "Kurse vom 2. Juni 2025\n@@"},
           {"Stand 30 April 2025\n@@@", "Stand 2 Mai 2025\n@@"},
           {"Run at 11:58 p.m.\n@@@", "Run at 12:03 a.m.\n@@"},
           {"2月24日 星期一\n@@@", "2月25日 星期二\n@@"},
           {"@Expiry: 27-Feb-2025\n@Expiry: 27-Mar-2025\n@", "@Expiry: 27-Mar-2025\n@"},
           {"Index of 90\n@@@@@@@@@", "Index of 90\n@@@@@@@@@@"},
           {"@@@", "@@Total,40,40,40"},
           {"Warnings: 2\n@@@", "Warnings: 0\n@@"},
           {"@Page 1 of 3\n@Page 2 of 3\n@Page 3 of 3", "@Page 1 of 2\n@Page 2 of 2"},
           {"@@@", "As of 2025-02-25\n@@Record count: 20\nTotal: 40\nEnd of file"},
           {"@@@", "@Fixed income\n@"},
           {"Seite 1 von 1\n@@@", "Seite 1 von 2\n@\nSeite 2 von 2\n@"},
           {"HDR,EODFULL20250224\n@@@", "HDR,EODFULL20250225\n@@"},
           {"Made 20250228FEB\n@@@", "Made 20250303MAR\n@@"},
           {"Pazartesi Bülten\n@@@", "Çarşamba Bülten\n@@"},
           {"Exported by Mary Jones on 2025-02-24\n@@@", "Exported by CORP\\p.okafor on 2025-02-25\n@@"},
           {"Saham Senin\n@@@", "Saham Selasa\n@@"},
           {"Index closed down 0.5%\n@@@", "Index closed up 0.3%\n@@"},
           {"Index Bid: 0\n@@@", "Index Bid: 5950.1\n@@"},
       })
    EXPECT_EQ(doubt(usual, today), "") << today;
}

TEST(Surroundings, DifferByAWordOrByWhatANumberSays) {
  for (const auto& [usual, today] : Days{
           {"Full extract\n@@@", "Partial extract\n@@"},
           {"Prices (GBP)\n@@@", "Prices (GBp)\n@@"},
           {"Prices of 30 instruments\n@@@", "Prices of 30 instruments\n@@"},
           {"@@@Zeilen: 32", "@@Zeilen: 32"},
           {"@@@Total: 60", "@@Total: 60"},
           {"Asked 30 and sent 30\n@@@", "Asked 30 and sent 20\n@@"},
           {"18:00 FINAL 2025-02-24\n@@@", "18:00 DRAFT 2025-02-25\n@@"},
           {"HDR-F-20250224\n@@@", "HDR-D-20250225\n@@"},
           {"@Expiry: 27-Feb-2025\n@Expiry: 27-Mar-2025\n@", "@Expiry: 27-Feb-2025\n@Expiry: 27-Mar-2025"},
           {"@Bonds\n@Equities\n@", "@Bonds\nEquities\n@"},
           {"@@symbol,bid\n@", "@@symbol,bid"},
           {"\n\n@@@\n\nZeilen: 36", "\n\n@@\n\nZeilen: 36"},
           {"@@@Total,\"60,00\"", "@@Total,\"60,00\""},
           {"Made by HDR2025022400000030\n@@@", "Made by HDR2025022500000030\n@@"},
           {"Coverage: 100.0%\n@@@", "Coverage: 90.0%\n@@"},
           {"Skipped: 0\n@@@", "Skipped: 10\n@@"},
           {"Skipped: 0 Late: 2\n@@@", "Skipped: 10 Late: 0\n@@"},
           {"found=10 limit=20\n@", "found=25 limit=20\n@@"},
           {"Seite 1 von 1\n@@@", "Seite 1 von 2\n@@"},
           {"Page 1 of 1\n@@@", "Page 2 of 2\n@@"},
           {"Securities No: 30\n@@@", "Securities No: 30\n@@"},
           {"HDR,EODFULL20250224\n@@@", "HDR,EODDELTA20250225\n@@"},
           {"user=alice&scope=all\n@@@", "user=alice&scope=some\n@@"},
           {"Generated by Acme - Full\n@@@", "Generated by Acme - Partial\n@@"},
           {"Filtered by nothing\n@@@", "Filtered by sector\n@@"},
           {"Feed up\n@@@", "Feed down\n@@"},
           {"Status: 200\n@@@", "Status: 206\n@@"},
           {"Coverage: 100%\n@@@", "Coverage: 67%\n@@"},
           {"@@Fixed income\n@", "@@"},
           {"@@@Subtotal: 60\nEnd of file", "@@Subtotal: 40"},
           {"@@@End of file", "@@"},
           {"@@@", "@End of data\n@"},
           {"Venues: 3/3\n@@@", "Venues: 2/3\n@@"},
           {"@@@@@@Total,120.00", "@@@@@Total,120.00"},
           {"@@@", "@@\nStatus,Reason,Since\nlate,none,today"},
           {"2025年2月28日の終値\n@@@", "2025年3月3日の一部\n@@"},
       })
    EXPECT_NE(doubt(usual, today), "") << today;
}

TEST(Surroundings, KnowACountWithSpacesInIt) {
  for (const std::string space : {" ", "\u202f"}) {
    const std::string title = "Nombre de valeurs : 1" + space + "200\n";
    EXPECT_NE(doubt(title + std::string(120, '@'), title + std::string(110, '@')), "");
  }
}

TEST(Surroundings, AreRewordedOnlyIfAUsualLineHasGivenWayToAnother) {
  const Outline usual = around("Volume in shares\n@@").outline();
  EXPECT_TRUE(rewording(around("Volume in lots\n@@").outline(), usual));
  for (const char* today : {"@@", "Volume in shares\n@@", "Corrected\nVolume in shares\n@@",
                            "Corrected\nClosed next week\nVolume in shares\n@@"})
    EXPECT_FALSE(rewording(around(today).outline(), usual)) << today;
}

TEST(ColumnSums, AllowForTheRoundingOfTheirValues) {
  ColumnSums sums;
  for (int row = 0; row < 39; ++row) sums.add(1, 2.56, 0.01);
  EXPECT_TRUE(sums.has(100.01));
  EXPECT_FALSE(sums.has(102.4));
}

TEST(Surroundings, NameTheOneLineThatIsNew) {
  for (const char* line : {"Total: 21", "Total: 300", "Lignes : 21", "Ende der Datei mit 21 Zeilen"})
    EXPECT_THAT(doubt("Prices\n@@@", fmt::format("Prices\n@@{}", line)), HasSubstr("line 23 is not")) << line;
}

}  // namespace
}  // namespace kestrel::importer
