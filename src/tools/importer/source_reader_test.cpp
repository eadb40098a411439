#include "tools/importer/source_reader.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/os/scratch_folder.h"

namespace kestrel::importer {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

struct SourceReader : testing::Test {
  InputFile saved(std::string_view text) const {
    std::ofstream(folder.path() / "file.csv", std::ios::binary) << text;
    return InputFile(folder.path() / "file.csv");
  }

  /// The values of each record, or else the refusal.
  std::string read(std::string_view text, const ImportOptions& options = {}) {
    try {
      last = read_file(saved(text), source, schema, options);
    } catch (const InputError& error) {
      return error.what();
    }
    std::vector<std::string> records;
    for (std::size_t at = 0; at < last.records.size(); ++at) {
      std::string& record = records.emplace_back(last.records.key(at));
      for (const FieldIndex field : last.fields)
        record += " " + format_value(schema.fields[field], last.records.row(at)[field]);
    }
    return fmt::to_string(fmt::join(records, " / "));
  }

  std::string correct(std::string_view text, const ImportOptions& options = {}) {
    try {
      source = correction_source(saved(text), schema, options);
    } catch (const InputError& error) {
      return error.what();
    }
    return read(text, options);
  }

  os::ScratchFolder folder;
  Schema schema = schema_from_json(R"({"key": "id", "fields": [{"name": "id", "type": "text"},
      {"name": "bid", "type": "decimal", "scale": 3, "round": true}, {"name": "name", "type": "text"},
      {"name": "lot", "type": "int"}, {"name": "at", "type": "timestamp"}], "valuation": {"price": "bid"}})");
  Source source{.name = "desk",
                .key = {.columns = {"Symbol"}, .pattern = "[A-Z]+"},
                .columns = {{"Symbol"}, {"Bid", "bid"}, {"Name", "name"}}};
  FileRecords last;
  std::string head = "Symbol,Bid,Name\n";
};

auto is_misfit(std::string_view difference) {
  return AllOf(HasSubstr(std::string(difference)), HasSubstr("kestrel source draft"),
               HasSubstr("source apply desk.toml"));
}

TEST_F(SourceReader, GivesTheSameRecordsHoweverTheFileWasSaved) {
  for (const char* text : {"Symbol,Bid,Name\nB,2,\nA,1.5,x y\n", "Symbol, Bid, Name\nA, 1.5, x y\nB, 2, \n",
                           "\xEF\xBB\xBFSYMBOL;bid;Name\r\nA;1.5;x y\r\n;;\r\nB;2;\r\n",
                           "\nSymbol\tBid\tName\t\rA\t1.5\tx y\t\rB\t2\t\t\r",
                           "sep=|\nSymbol|Bid|Name\n=\"A\"| 1.5 |\"x y\"\nB|2|\n",
                           "Symbol,Bid,Name\nA,1.5,x y\n\xEF\xBB\xBFSymbol,Bid,Name\nB,2,\n"}) {
    EXPECT_EQ(read(text), "A 1.500 x y / B 2.000 ") << text;
    EXPECT_EQ(layout_difference(saved(text), source), std::nullopt) << text;
  }
}

TEST_F(SourceReader, NamesTheFirstDifferenceOfAHeader) {
  for (const auto& [header, difference] : std::vector<std::pair<std::string, std::string>>{
           {"Symbol,Name,Bid", "line 1 has 'Name' in column 2, where the source's header has 'Bid'"},
           {"Symbol;Bid (EUR);Name", "'Bid (EUR)' in column 2"},
           {"Symbol,Bid (juta),Name", "'Bid (juta)' in column 2"},
           {"Symbol,Bid", "nothing in column 3"},
           {"Symbol,Bid,Name,Ask", "'Ask' in column 4, where the source's header has nothing"},
           {"Prices in pence\nSymbol,Bid,Name", "'Prices in pence' in column 1"}}) {
    EXPECT_THAT(read(header + "\nA,1,x\n"), is_misfit(difference));
    EXPECT_THAT(layout_difference(saved(header), source), testing::Optional(HasSubstr(difference)));
  }
  EXPECT_THAT(read(""), is_misfit("no header"));
  source.columns[1].header = "Bid (GBP)";
  EXPECT_THAT(read("Symbol,Bid (GBp),Name\nA,100,x\n"), is_misfit("'Bid (GBp)'"));
}

TEST_F(SourceReader, HoldsTheLinesAroundTheTableAgainstTheSource) {
  source.above = {"Prices in GBP, <date>"};
  source.between = {"Bonds"};
  source.below = {"Records: <count>", "End"};
  const std::string top = "Prices in GBP,24 Feb 2025\n" + head + "A,1,x\nBonds,,\nB,2,y\n";
  EXPECT_EQ(read(top + "Records: 2,,\nEnd\n"), "A 1.000 x / B 2.000 y");
  EXPECT_THAT(read(top), is_misfit("line 5 is 'B, 2, y', where the source has 'End' below its table"));
  EXPECT_THAT(read(top + "Shares\nRecords: 2\nEnd\n"), is_misfit("line 6: it has 1 cells"));
  EXPECT_THAT(
      read(top + "Records: 3\nEnd\n", {.overruled = {Check::kCount}}),
      AllOf(HasSubstr("line 6 says 'Records: 3', and the file has 2"), Not(HasSubstr("source apply"))));
  EXPECT_THAT(read("Prices in GBp,24 Feb 2025\n" + head),
              is_misfit("line 1 is 'Prices in GBp, 24 Feb 2025'"));
  EXPECT_THAT(read("Prices in GBP,24 Feb 2025\n" + head), is_misfit("lacks the line"));
  source.above = {"<count> records"};
  source.below = {};
  EXPECT_THAT(read("2 records\n" + head + "A,1,x\n"), HasSubstr("the file has 1"));
}

TEST_F(SourceReader, NamesBadRowsAndRepeatedKeysByLine) {
  const std::string bad = head + "A,1,\nB,N/A,\n\nC,\"1,5\",\nTotal,3,\n,1,\nE\nF,2,\n";
  EXPECT_THAT(read(bad), AllOf(is_misfit("bad rows (5)"), HasSubstr("line 3: field 'bid': 'N/A'"),
                               HasSubstr("--no-value"), HasSubstr("--decimal-mark"),
                               HasSubstr("line 6: the key 'Total' does not fit"),
                               HasSubstr("line 7: the key is empty"), HasSubstr("line 8: it has 1 cells")));
  EXPECT_EQ(read(bad, {.max_bad_rows = 5}), "A 1.000  / F 2.000 ");
  EXPECT_EQ(last.bad_rows, 5);
  const std::string repeats = head + "A,1,\nB,2,\nA,3,\n";
  EXPECT_THAT(read(repeats), HasSubstr("line 4: 'A' is also on line 2"));
  EXPECT_EQ(read(repeats, {.repeated_keys = RepeatedKeys::kKeepFirst}), "A 1.000  / B 2.000 ");
  EXPECT_EQ(read(repeats, {.repeated_keys = RepeatedKeys::kKeepLast}), "A 3.000  / B 2.000 ");
}

TEST_F(SourceReader, RefusesSignsAndExponentsThatTheSourceDoesNotDeclare) {
  EXPECT_THAT(read(head + "A,$1,x\n"), is_misfit("the source declares none"));
  EXPECT_THAT(read(head + "A,1.23E-02,x\n"), is_misfit("`exponents`"));
  EXPECT_THAT(read(head + "A,1,9.28E+112\n"), is_misfit("spreadsheet"));
  EXPECT_THAT(read(head + "A,110'165,x\n", {.decimal_mark = '.'}), is_misfit("ticks"));
  EXPECT_EQ(read(head + "A,110'165,x\n", {.decimal_mark = '.', .apostrophe_thousands = true}),
            "A 110165.000 x");
  source.columns[1] = {.header = "Bid", .field = "bid", .sign = "$", .exponents = true};
  EXPECT_EQ(read(head + "A,$1,x\nB,2e-2,y\n"), "A 1.000 x / B 0.020 y");
  EXPECT_THAT(read(head + "A,€1,x\n"), is_misfit("the source declares $"));
  EXPECT_THAT(read(head + "A,4e-4,x\n"), HasSubstr("rounded to zero"));
  source.columns[1].field = "lot";
  EXPECT_THAT(read(head + "A,1.23457E+11,x\n"), HasSubstr("shortened"));
}

TEST_F(SourceReader, NeverTakesThousandsForDecimals) {
  EXPECT_EQ(read(head + "A,1.234,x\n"), "A 1.234 x");
  EXPECT_THAT(read("Symbol;Bid;Name\nA;1.234;x\n"), HasSubstr("--decimal-mark"));
  EXPECT_EQ(read("Symbol;Bid;Name\nA;1.234;x\nB;31.5;y\n"), "A 1.234 x / B 31.500 y");
  EXPECT_EQ(read("Symbol;Bid;Name\nA;1.234;x\n", {.decimal_mark = ','}), "A 1234.000 x");
  source.decimal_mark = '.';
  EXPECT_THAT(read("Symbol;Bid;Name\nA;1,234;x\n"), HasSubstr("--decimal-mark"));
  source.decimal_mark.reset();
  source.columns[1].field = "lot";
  EXPECT_THAT(read(head + "A,12.000,x\n"), HasSubstr("--decimal-mark"));
}

TEST_F(SourceReader, SeesWhatCuttingOrAStrayQuoteHasDone) {
  EXPECT_THAT(read(head + "A,1,\"\nB,2,y\nC,3,\"\n"), HasSubstr("stray quote"));
  EXPECT_THAT(read(head + "A,1,Al" + std::string(9, '\0')), HasSubstr("zero byte"));
  EXPECT_THAT(read(head + "A,950,\nB,1,010,\n"), HasSubstr("line 3: it has 4 cells"));
  source.columns[2].field = "";
  EXPECT_THAT(read(head + "A,1,\"\nB,2,y\nC,3,\"\n"), HasSubstr("stray quote"));
}

TEST_F(SourceReader, StoresNoLastCellThatMayHaveBeenCut) {
  const std::string whole = head + "A,1,Alpha\nD,2,Delta Inc\n";
  for (std::size_t size = whole.rfind(',') + 1; size < whole.size(); ++size)
    EXPECT_THAT(read(whole.substr(0, size)),
                AllOf(HasSubstr("--no-final-break"), HasSubstr("no_final_break = true")))
        << size;
  for (const char* blank : {"", " ", "\xC2\xA0"})
    EXPECT_THAT(read(whole + blank), testing::EndsWith("Delta Inc"));
}

TEST_F(SourceReader, NeedsNoFinalBreakIfThatIsDeclaredOrTheFileShowsItsEnd) {
  const std::string text = head + "D,2,Delta";
  EXPECT_EQ(read(text, {.no_final_break = true}), "D 2.000 Delta");
  source.no_final_break = true;
  source = parse_source(source_to_toml(source), "the test");
  EXPECT_EQ(read(text), "D 2.000 Delta");
  source.no_final_break = false;
  source.below = {"End"};
  EXPECT_EQ(read(text + "\nEnd"), "D 2.000 Delta");
}

TEST_F(SourceReader, ReadsTimesOnlyAsDeclared) {
  source.columns[1].field = "at";
  EXPECT_EQ(read(head + "A,1970-01-02,\n", {.utc_offset = "+01:00"}), "A 82800000000000 ");
  for (const char* cell : {"01/02/2024", "1899763200", "20300315", "46010", "1.7E+18"})
    EXPECT_THAT(read(head + "A," + cell + ",\n"), HasSubstr("--date-format")) << cell;
  EXPECT_EQ(read(head + "A,46010,\n", {.date_formats = {"nanoseconds"}}), "A 46010 ");
  source.columns[1].date_formats = {"milliseconds"};
  EXPECT_THAT(read(head + "A,1740486400,\n"), HasSubstr("1970"));
  EXPECT_EQ(read(head + "A,1740486400,\n", {.date_formats = {"Bid=seconds"}}), "A 1740486400000000000 ");
}

TEST_F(SourceReader, BlanksMarksButNeverAKey) {
  source.columns[1].no_value = {"0.00"};
  EXPECT_EQ(read(head + "NA,0,NA\nB,NA,x\n", {.no_value = {"NA"}}), "B  x / NA  ");
}

TEST_F(SourceReader, GivesDeletesApartFromRecords) {
  source.deletes = {"Name", "D"};
  EXPECT_EQ(read(head + "C,gone,D\nB,2,y\nA,,D\n"), "B 2.000 y");
  EXPECT_THAT(last.deletes, testing::ElementsAre("A", "C"));
  EXPECT_THAT(read(head + "A,1,x\nA,,D\n"), HasSubstr("also on line 2"));
  EXPECT_EQ(read(head + "A,,D\nA,1,x\n", {.repeated_keys = RepeatedKeys::kKeepLast}), "A 1.000 x");
  EXPECT_THAT(last.deletes, testing::IsEmpty());
}

TEST_F(SourceReader, ReadsAFileWithNoHeader) {
  source.has_header = false;
  source.columns[2].steady = true;
  EXPECT_EQ(read("A;1.5;x, y\nB;2;z\n"), "A 1.500 x, y / B 2.000 z");
  EXPECT_THAT(read("A,1,x,y\n"), is_misfit("line 1 has 4 cells, and the source has 3 columns"));
  EXPECT_THAT(read(head + "A,1,x\n"), is_misfit("the key 'Symbol' does not fit"));
}

TEST_F(SourceReader, TakesOnlyOptionsThatAgreeWithTheSource) {
  const std::string file = head + "A,1,x\n";
  EXPECT_EQ(read(file, {.column_names = {"id", "bid", "name"}, .key_columns = {"id"}}), "A 1.000 x");
  EXPECT_EQ(read(file, {.ignored_columns = {"Name"}}), "A 1.000");
  EXPECT_THAT(read(file, {.key_columns = {"Name"}}), HasSubstr("--key disagrees"));
  EXPECT_THAT(read(file, {.column_names = {"id", "name", "bid"}}), HasSubstr("--columns disagrees"));
  EXPECT_THAT(read(file, {.footer_rows = 1}), HasSubstr("--footer-rows disagrees"));
}

TEST_F(SourceReader, ReadsNoUtf8InAnotherEncoding) {
  source.encoding = "cp1252";
  EXPECT_EQ(read(head + "A,1,Nestl\xE9\n"), "A 1.000 Nestlé");
  EXPECT_THAT(read(head + "A,1,Nestlé\n"), HasSubstr("--encoding utf-8"));
  EXPECT_THAT(read(head + "A,1,Nestlé"), HasSubstr("--encoding utf-8"));
  EXPECT_EQ(read(head + "A,1,Nestlé\n", {.encoding = "utf-8"}), "A 1.000 Nestlé");
}

TEST_F(SourceReader, TakesAHeaderOfFieldNamesForACorrection) {
  schema.import = R"({"no_value": ["bid=-1", "absent=0"], "all_rows": true, "unit": ["pence"]})";
  EXPECT_EQ(correct("NAME;id;bid;\nx;a;-1;\n"), "a x ");
  EXPECT_EQ(source.role, Role::kUpdates);
  EXPECT_EQ(correct("ric,lot,note\na,5,x\n", {.ignored_columns = {"note"}, .key_columns = {"ric"}}), "a 5");
  EXPECT_THAT(correct("id,bid (EUR)\na,1\n"),
              HasSubstr("'bid (EUR)' in column 2, which is not the name of a field"));
  EXPECT_THAT(correct("bid\n1\n"), HasSubstr("lacks the key"));
  EXPECT_THAT(correct("id,bid,Bid\na,1,2\n"), HasSubstr("the same field"));
}

TEST_F(SourceReader, SeesASplitOrACutInAShortFile) {
  EXPECT_THAT(read(head + "A,1,250.00,\n"), HasSubstr("may split a value"));
  EXPECT_EQ(read(head + "A,1,x,\n", {.overruled = {Check::kWidth}}), "A 1.000 x");
  source.columns.pop_back();
  EXPECT_THAT(read("Symbol,Bid\nA,18.50\nB,1"), HasSubstr("may have been cut"));
}

TEST_F(SourceReader, LetsNoIgnoredColumnSwallowRows) {
  const std::string strays = head + "A,\",x\nB,2,y\nC,\",z\n";
  EXPECT_THAT(read(strays, {.ignored_columns = {"Bid"}}), HasSubstr("stray quote"));
  source.columns[1] = {.header = "Bid", .line_breaks = true};
  EXPECT_THAT(read(strays), HasSubstr("stray quote"));
  EXPECT_EQ(read(head + "A,\"two\nlines\",x\n"), "A x");
}

TEST_F(SourceReader, TellsAnAddressFromSwallowedRows) {
  for (const char* field : {"", "name"}) {
    source.columns[2] = {.header = "Name", .field = field, .line_breaks = true};
    EXPECT_THAT(read(head + "A,1,\"1 Elm St\nSALEM, OR, 97301\"\n"), testing::StartsWith("A 1.000"));
    for (const char* rows : {"A,1,\"\nB,2,\"\n", "A,1,\"\nB,2,y\nC,n/a,\"\n"}) {
      EXPECT_THAT(read(head + rows), HasSubstr("stray quote")) << field;
      EXPECT_THAT(read(head + rows, {.overruled = {Check::kQuotes}}), testing::StartsWith("A 1.000"));
    }
  }
}

TEST_F(SourceReader, TakesAnAddressOfThreeLines) {
  source.columns[2] = {.header = "Name", .field = "name", .line_breaks = true};
  const std::string records = read(head + "A,1,\"1 Elm St\nSuite 4, Floor 2, Tower B\nSalem, OR, 97301\"\n");
  EXPECT_THAT(records, testing::StartsWith("A 1.000"));
}

TEST_F(SourceReader, TakesAnExportForACorrectionUnlessItLacksARecord) {
  EXPECT_EQ(correct("id,lot,present\na,5,1\n"), "a 5");
  EXPECT_EQ(correct("key,lot,present\na,5,1\n"), "a 5");
  for (const std::string status : {"0", "not_heard", "not_entitled"})
    EXPECT_THAT(correct("key,lot,present\na,," + status + "\n"), HasSubstr("it is no record"));
}

TEST_F(SourceReader, TakesNoCodeForANumberAndNoShortDateForACount) {
  source.columns[1].field = "lot";
  EXPECT_THAT(read(head + "A,012345678,x\n"), is_misfit("`leading_zeros`"));
  source.columns[1].leading_zeros = true;
  EXPECT_EQ(parse_source(source_to_toml(source), "it"), source);
  EXPECT_EQ(read(head + "A,0150,x\n"), "A 150 x");
  source.columns[1].field = "at";
  EXPECT_THAT(read(head + "A,202706,x\n"), HasSubstr("1970"));
  EXPECT_THAT(read(head + "A,1740486400.5,x\n", {.date_formats = {"milliseconds"}}), HasSubstr("1970"));
}

// The limits: no program could tell these files from true ones.

TEST_F(SourceReader, TakesARemarkThatFitsEveryColumnForARecord) {
  EXPECT_EQ(read(head + "A,1,x\nTOTAL,1,\n"), "A 1.000 x / TOTAL 1.000 ");
}

TEST_F(SourceReader, TakesRoundedNumbersAndColumnsOfOneNameAsWritten) {
  source.columns = {{"Symbol"}, {"Size", "bid"}, {"Size", "lot"}};
  EXPECT_EQ(read("Symbol,Size,Size\nA,1.125,2\n"), "A 1.125 2");
  EXPECT_EQ(read("Symbol,Size,Size\nA,2,1\n"), "A 2.000 1");
}

TEST_F(SourceReader, SeesALostZeroOnlyWhereKeysHaveOneLength) {
  source.key.pattern = "[0-9]{5}";
  EXPECT_THAT(read(head + "700,1,x\n"), is_misfit("the key '700' does not fit"));
  source.key.pattern = "[0-9]+";
  EXPECT_EQ(read(head + "700,1,x\n"), "700 1.000 x");
}

TEST_F(SourceReader, JudgesAFileThatThreadsShareAsAWhole) {
  constexpr std::size_t kRows = 300'000;
  source.key.pattern = "K[0-9]+";
  std::string text = head;
  for (std::size_t row = 0; row < kRows; ++row) text += fmt::format("K{:06},1.5,n{}\n", kRows - row, row);
  read(text);
  ASSERT_EQ(last.records.size(), kRows);
  for (std::size_t at = 0; at < kRows; at += 997) {
    EXPECT_EQ(last.records.key(at), fmt::format("K{:06}", at + 1));
    EXPECT_EQ(last.records.row(at)[2], Value(fmt::format("n{}", kRows - 1 - at)));
  }
  EXPECT_THAT(read(text + "K0,1.5,n,\n"),
              HasSubstr("line 300002: it has 4 cells, and the first record has 3"));
  EXPECT_THAT(read(text + "K0,1.5,"), HasSubstr("may have been cut"));
  EXPECT_THAT(read(text + "K300000,1.5,n\n"), HasSubstr("is also on line 2"));
}

}  // namespace
}  // namespace kestrel::importer
