#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/os/scratch_folder.h"
#include "base/record/drop_mark.h"
#include "expected_failure.h"
#include "tools/drafting/draft_schema.h"
#include "tools/drafting/draft_source.h"
#include "tools/importer/source_reader.h"

namespace kestrel::drafting {
namespace {

using importer::ImportOptions;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

struct Draft : testing::Test {
  importer::InputFile saved(std::string_view text) const {
    std::ofstream(folder.path() / "file.csv", std::ios::binary) << text;
    return importer::InputFile(folder.path() / "file.csv");
  }

  /// As `load` does: the records under the last source, with text in quotes, or else the refusal.
  std::string read(std::string_view text, const ImportOptions& options = {}) {
    try {
      const importer::RecordSet records = read_file(saved(text), source, schema, options).records;
      std::vector<std::string> all;
      for (std::size_t at = 0; at < records.size(); ++at) all.push_back(spelled(records.row(at)));
      return fmt::to_string(fmt::join(all, " / "));
    } catch (const InputError& error) {
      return error.what();
    }
  }

  /// As `create` does: drafts a source under the last schema, and reads the file through its TOML.
  std::string created(std::string_view text, const ImportOptions& options = {},
                      const importer::Source* earlier = nullptr) {
    try {
      const DraftedSource draft = draft_source(saved(text), schema, options, {.name = "main"}, earlier);
      if (!draft.strays.empty()) return fmt::format("no field for {}", fmt::join(draft.strays, ", "));
      notes += fmt::to_string(fmt::join(draft.notes, "\n"));
      source = importer::parse_source(source_to_toml(draft.source), "main.toml");
    } catch (const InputError& error) {
      return error.what();
    }
    return read(text);
  }

  /// Drafts a schema with the options, and creates a feed without them.
  std::string drafted(std::string_view text, const ImportOptions& options = {}) {
    try {
      const DraftedSchema draft = draft_schema(saved(text), options, terms);
      notes = fmt::to_string(fmt::join(draft.notes, "\n"));
      schema = schema_from_json(schema_to_json(draft.schema));
    } catch (const InputError& error) {
      return error.what();
    }
    return created(text);
  }

  std::string rules_for(std::string_view text) {
    schema = {};
    EXPECT_THAT(drafted(text), Not(HasSubstr("file.csv")));
    if (schema.valuation.empty()) return "";
    nlohmann::ordered_json proposed = nlohmann::ordered_json::parse(schema.valuation);
    proposed.erase("open");
    return proposed.dump();
  }

  std::string spelled(const Row& row) const {
    std::string text = std::get<std::string>(row[kKeyField]);
    for (std::size_t field = 1; field < row.size(); ++field) {
      const std::string value = format_value(schema.fields[field], row[field]);
      text += std::holds_alternative<std::string>(row[field]) ? " '" + value + "'" : " " + value;
    }
    return text;
  }

  std::vector<std::string> steady() const {
    std::vector<std::string> names;
    for (const FieldIndex field : steady_fields(source, schema)) names.push_back(schema.fields[field].name);
    return names;
  }

  void declare(std::string_view field, std::string_view more = "") {
    schema = schema_from_json(fmt::format(
        R"({{"key": "symbol", "fields": [{{"name": "symbol", "type": "text"}}, {{"name": "x", {}}}]{}}})",
        field, more));
  }

  os::ScratchFolder folder;
  Schema schema;
  importer::Source source;
  std::string notes;
  PriceTerms terms;
};

TEST_F(Draft, ReadsAnOptionChain) {
  const std::string chain =
      "Calls,,,Puts,\nBid,Ask,Strike,Bid,Ask\n1.1,1.2,97.5,3.1,3.2\n0.1,0.2,100,4.1,4.2\n";
  const std::string records = "100 0.1 0.2 4.1 4.2 / 97.5 1.1 1.2 3.1 3.2";
  EXPECT_EQ(drafted(chain), records);
  EXPECT_EQ(schema.fields[3].name, "Bid_2");
  EXPECT_EQ(schema.valuation, "");
  EXPECT_THAT(read("Puts,,,Calls,\nBid,Ask,Strike,Bid,Ask\n"), HasSubstr("line 1 is 'Puts, Calls'"));
  EXPECT_EQ(drafted(chain, {.column_names = {"call_bid", "call_ask", "strike", "put_bid", "put_ask"}}),
            records);
}

TEST_F(Draft, ReadsHeadersThatAreMissingOrDecorated) {
  for (const char* top :
       {"", ",bid\n", "symbol,bid\n-,USD\n", "symbol,bid\n------,---\n", "Prices,\n\nsymbol, bid\n"})
    EXPECT_EQ(drafted(fmt::format("{}AAA,10\nBBB,5\n", top)), "AAA 10 / BBB 5") << top;
  EXPECT_EQ(drafted(",symbol,bid,\n0,AAA,10,\n1,BBB,5,\n"), "AAA 10 / BBB 5");
  EXPECT_EQ(created("BID;Symbol\n7;=\"000001\"\n"), "000001 7");
  EXPECT_EQ(created("symbol,bid (juta)\nAAA,7\n"), "no field for 'bid (juta)'");
  EXPECT_EQ(drafted("RIC,Close Price\nAAA,1\n", {.column_names = {"symbol", "close"}}), "AAA 1");
  EXPECT_EQ(drafted("symbol,2024\nAAA,1\n", {.header_line = 1}), "AAA 1");
  EXPECT_EQ(drafted("AAA,PENDING\nBBB,0101\n", {.header_line = 0}), "AAA 'PENDING' / BBB '0101'");
}

TEST_F(Draft, AsksForASeparatorOnlyIfTheHeaderLeavesItOpen) {
  EXPECT_THAT(drafted("AAPL;164,65\nMSFT;291,60\n"), HasSubstr("--separator"));
  EXPECT_EQ(drafted("code,sizes\n7201,1;2\n7203,3;4\n", {.key_columns = {"code"}}),
            "7201 '1;2' / 7203 '3;4'");
}

TEST_F(Draft, DeclaresWhatFollowsTheRecords) {
  const std::string table = "symbol,bid,size\nAAA,1,10\nBBB,2,5\n";
  for (const char* end :
       {"File Creation Time: 1111202012:13,,", "File Creation Time:,2024-01-02,", "Total,,15", "Total,3,15",
        ",3,15", "EOF,,", "End of file", "Records,2,", "TRL,2,15", "All prices are delayed by some minutes,,",
        "# exported by hand", "Prepared by:,Desk,", "\nDate,Symbol,Side,Size\n2024-01-02,AAA,Buy,1",
        "\nTrades,,\nDay,Symbol,Side\n2024-01-02,AAA,Buy"}) {
    EXPECT_EQ(drafted(table + end), "AAA 1 10 / BBB 2 5") << end;
    EXPECT_THAT(notes, HasSubstr("for no record")) << end;
    EXPECT_THAT(read(table), HasSubstr("does not fit")) << end;
  }
}

TEST_F(Draft, DeclaresACountSoThatAShortFileIsRefused) {
  drafted("NASDAQ 2 constituents, 24 Feb 2025\nsymbol,bid\nAAA,1\nBBB,2\nRecords: 2\n");
  EXPECT_THAT(source.above, ElementsAre("NASDAQ <number> constituents, <date>"));
  EXPECT_THAT(source.below, ElementsAre("Records: <count>"));
  const std::string top = "NASDAQ 2 constituents, 3 March 2025\nsymbol,bid\nAAA,1\n";
  EXPECT_EQ(read(top + "Records: 1\n"), "AAA 1");
  EXPECT_THAT(read(top + "Records: 2\n"), HasSubstr("not whole"));
  EXPECT_EQ(drafted("HDR,20250224,1\nAAA,1,2\nBBB,3,4\nTRL,2\n"), "AAA 1 2 / BBB 3 4");
  EXPECT_THAT(source.below, ElementsAre("TRL, <count>"));
  std::string rows = "Rows: 30\nsymbol,bid\n";
  for (int row = 0; row < 30; ++row) rows += fmt::format("K{},1\n", row);
  drafted(rows + "TRAILER,0000032,x\n");
  EXPECT_THAT(source.above, ElementsAre("Rows: <count>"));
  EXPECT_THAT(source.below, ElementsAre("TRAILER, <count+2>, x"));
}

TEST_F(Draft, TakesNoRecordForARemark) {
  const std::string start = "symbol,bid,ask\nAAA,1,2\nBBB,3,4\n";
  EXPECT_EQ(drafted(start + "ABRpA,,\nOPEN,,\nSUM,7,8\n"), "AAA 1 2 / ABRpA   / BBB 3 4 / OPEN   / SUM 7 8");
  EXPECT_EQ(drafted(start + "EOF,,\n", {.footer_rows = 0}), "AAA 1 2 / BBB 3 4 / EOF  ");
  EXPECT_THAT(drafted(start + "EOF,,", {.footer_rows = 0}), HasSubstr("its last row has no line break"));
  EXPECT_EQ(drafted("symbol,name,bid\nAAA,Alpha,1\nBBB,Beta,2\nEND,Endeavour,\n"),
            "AAA 'Alpha' 1 / BBB 'Beta' 2 / END 'Endeavour' ");
  EXPECT_EQ(drafted("name,bid\nAlpha Inc,1\nBeta Inc,2\nTotal SA,\n"),
            "Alpha Inc 1 / Beta Inc 2 / Total SA ");
  EXPECT_EQ(drafted(start + "Z9,,", {.footer_rows = 1}), "AAA 1 2 / BBB 3 4");
  for (const char* cut : {"CCC,5", "CCC", "CCC\nDDD,5,6"})
    EXPECT_THAT(drafted(start + cut), HasSubstr("line 4")) << cut;
  EXPECT_THAT(drafted(start + "\nTGX,halted,halted\nCCC,5,6\n"), HasSubstr("line 5 may start another table"));
  EXPECT_THAT(drafted("name,symbol,price\nAlpha Inc,AAA,1\n# 1 Holdings,BBB,3\n"),
              testing::EndsWith("'# 1 Holdings' 3"));
  drafted("BBB,NYSE\nCCC,NYSE\nAAICpA,NYSE\n", {.column_names = {"symbol", "venue"}});
  EXPECT_EQ(read("AAICpB,Arlington Asset\n"), "AAICpB 'Arlington Asset'");
}

TEST_F(Draft, DeclaresAMissingFinalBreakOnlyIfItIsTold) {
  EXPECT_THAT(drafted("symbol,name\nA,Alpha\nD,Del"), HasSubstr("--no-final-break"));
  EXPECT_EQ(drafted("symbol,name\nA,Alpha\nD,Delta", {.no_final_break = true}), "A 'Alpha' / D 'Delta'");
  EXPECT_EQ(read("symbol,name\nE,Echo"), "E 'Echo'");
}

TEST_F(Draft, DeclaresTitlesBetweenRecords) {
  for (const std::string title : {"Bonds", "ETFs", "US Equities", "FIXED INCOME", "Section 2", "Öl & Gas"}) {
    for (const std::string padding : {"", ","}) {
      const std::string line = title + padding + "\n";
      EXPECT_EQ(drafted("symbol,bid\n" + line + "AAA,1\n\n" + line + "BBB,2\n"), "AAA 1 / BBB 2") << line;
      EXPECT_EQ(source.between.size(), 1);
      EXPECT_EQ(drafted("name,symbol\nAlpha Ltd,AAA\n" + line + "Beta,BBB\n"), "AAA 'Alpha Ltd' / BBB 'Beta'")
          << line;
    }
  }
}

TEST_F(Draft, PinsTheUnitsThatAFileStates) {
  drafted("Prices in pence\nsymbol,x\n-,GBp\nAAA,1\nBBB,2\n");
  EXPECT_THAT(read("Prices in GBP\nsymbol,x\n-,GBp\nAAA,1\n"), HasSubstr("line 1"));
  EXPECT_THAT(read("Prices in pence\nsymbol,x\n-,GBP\nAAA,1\n"), HasSubstr("line 3"));
}

TEST_F(Draft, ProposesAPatternThatRefusesRespelledKeys) {
  const auto admits = [&](const std::string& key) { return read("symbol,x\n" + key + ",1\n") == key + " 1"; };
  drafted("symbol,x\nAAPL,1\nMSFT,2\n");
  for (const char* key : {"A", "BRK.B", "M&M", "BAJAJ-AUTO", "130A", "EUR/USD"})
    EXPECT_TRUE(admits(key)) << key;
  for (const char* key : {"aapl", "AAPL ", "'AAPL", "#AAPL", "Total", "1-Mar", "9.28E+112"})
    EXPECT_FALSE(admits(key)) << key;
  drafted("symbol,x\n00700,1\n80700,2\n");
  EXPECT_TRUE(admits("00005"));
  EXPECT_FALSE(admits("700"));
  EXPECT_EQ(drafted("symbol,x\nN|a [b]\\,1\n贵州,2\n"), "N|a [b]\\ 1 / 贵州 2");
}

TEST_F(Draft, ProposesSteadyColumns) {
  std::string headed = "symbol,Name,Lot Size,Currency,close,note\nAAA,Alpha,100,USD,1,x\n";
  drafted(headed);
  EXPECT_THAT(steady(), testing::IsEmpty());
  for (int row = 0; row < 20; ++row) headed += fmt::format("K{},Alpha,100,USD,1,x\n", row);
  drafted(headed);
  EXPECT_THAT(steady(), ElementsAre("Name", "Lot Size", "Currency"));
  std::string bare;
  for (int row = 0; row < 20; ++row)
    bare += fmt::format("K{0},Company {0},20250224,0.05,{1},{0}.5\n", row, 1 + row % 2);
  drafted(bare);
  EXPECT_THAT(steady(), ElementsAre("column_2", "column_4", "column_5"));
  EXPECT_FALSE(source.lacks_steady_column());
  drafted("AAA,1,2\nBBB,3,4\n");
  EXPECT_FALSE(source.nothing_steady);
  EXPECT_THAT(notes, HasSubstr("Found no steady column"));
}

TEST_F(Draft, KeepsWhatAnEarlierSourceSaysAndTheFileBearsOut) {
  drafted("symbol,close,lot\nAAA,1,2\n");
  const importer::Source earlier = importer::parse_source(R"(name = "main"
      role = "updates"
      foreign_prefixes = ["FX:"]
      key = { columns = ["RIC"], pattern = "[A-C]+" }
      above = ["By <any>"]
      columns = [{ header = "RIC" }, { header = "Px", field = "close", no_value = ["0"] }, { header = "lot" }])",
                                                          "");
  EXPECT_EQ(created("By Ann\nlot,PX,RIC\n5,0,AAA\n5,7,BBB\nEnd of file\n", {}, &earlier), "AAA   / BBB 7 ");
  EXPECT_EQ(std::tie(source.role, source.foreign_prefixes, source.key, source.above),
            std::tie(earlier.role, earlier.foreign_prefixes, earlier.key, earlier.above));
  EXPECT_EQ(created("By Ann\nRIC,Px,lot\nZZZ,7,5\n", {}, &earlier), "ZZZ 7 ");
}

TEST_F(Draft, AsksWhichColumnFillsAFieldThatTheEarlierSourceFilled) {
  drafted("symbol,bid,size,ask,size\nAAA,1,2,3,4\n");
  importer::Source earlier = source;
  const auto again = [&](std::string_view text, const ImportOptions& options = {}) {
    return created(text, options, &earlier);
  };
  const std::string moved = "symbol,ask,size,bid,size\nAAA,3,4,1,2\n";
  EXPECT_THAT(again(moved), HasSubstr("which column now fills the field 'size'"));
  EXPECT_EQ(again(moved, {.column_names = {"symbol", "ask", "size_2", "bid", "size"}}), "AAA 1 2 3 4");
  drafted("AAA,1,2\nBBB,3,4\n");
  earlier = source;
  EXPECT_EQ(again("CCC,1,2\nDDD,3,4\n"), "CCC 1 2 / DDD 3 4");
  EXPECT_THAT(again("AAA,9,1,2\nBBB,9,3,4\n"), HasSubstr("which column now fills the field 'column_2'"));
  drafted("symbol,close,open\nAAA,1,2\n");
  earlier = source;
  EXPECT_THAT(again("symbol,closing,open\nAAA,1,2\n"), HasSubstr("which column now fills the field 'close'"));
  EXPECT_EQ(again("symbol,closing,open\nAAA,1,2\n", {.ignored_columns = {"closing"}}), "AAA  2");
  notes.clear();
  EXPECT_EQ(again("symbol,open\nAAA,2\n"), "AAA  2");
  EXPECT_THAT(notes, HasSubstr("No column fills 'close' now"));
}

TEST_F(Draft, KeepsEachFieldsMarksWhenTheColumnsAreNamed) {
  drafted("symbol,close,open\nAAA,1,2\n", {.no_value = {"close=88", "open=77"}});
  const importer::Source earlier = source;
  EXPECT_EQ(created("symbol,close,first\nAAA,88,77\nBBB,77,88\n",
                    {.column_names = {"symbol", "close", "open"}}, &earlier),
            "AAA   / BBB 77 88");
}

TEST_F(Draft, ProposesNoRulesIfTwoColumnsSuitOne) {
  for (const char* text : {"symbol,price,price currency,trading currency\nAAA,1.5,USD,USD\n",
                           "symbol,price,currency,currency\nAAA,1.5,USD,EUR\n",

                           "symbol,last,last price,close\nAAA,1.5,1.5,1.4\n"}) {
    EXPECT_EQ(rules_for(text), "") << text;
    EXPECT_THAT(notes, HasSubstr("another column may be meant"));
  }
}

TEST_F(Draft, AppliesARememberedLayoutOnlyToFilesOfItsKind) {
  const std::string first = "symbol;last;size\nAAA;1,50;1.000\nBBB;0,00;5\nZ9;;\n";
  EXPECT_EQ(drafted(first, {.footer_rows = 1, .no_value = {"last=0,00"}}), "AAA 1.50 1000 / BBB  5");
  EXPECT_THAT(read("symbol;last;size\nAAA;1,50;1\nBBB;2;5\n"), HasSubstr("line 3 is 'BBB, 2, 5'"));
  EXPECT_EQ(created("symbol,last\nAAA,1.250\nBBB,0\n"), "AAA 1.25  / BBB  ");
  drafted("AAA,1,2\nBBB,3,4\n", {.column_names = {"symbol", "bid", "ask"}});
  EXPECT_EQ(created("symbol,ask,bid\nCCC,6,5\n"), "CCC 5 6");
  EXPECT_EQ(created("symbol,high,low\nCCC,9,1\n"), "no field for 'high', 'low'");
  drafted("symbol,venue,bid\nX,N,1\n", {.key_columns = {"symbol", "venue"}});
  EXPECT_THAT(created("symbol,bid\nX,1\n"), HasSubstr("lacks a part"));
  declare(R"("type": "int")", R"(, "import": {"novalue": ["0"]})");
  EXPECT_THAT(created("symbol,x\nA,0\n"), HasSubstr("'novalue' is not an option"));
}

TEST_F(Draft, FollowsItsOptions) {
  EXPECT_EQ(drafted("X NA 1.234,5 0 19700102 ?\nY 0 0,00 NA NA ?\nTotal\n",
                    {.separator = ' ',
                     .column_names = {"venue", "code", "bid", "size", "at", "extra"},
                     .ignored_columns = {"extra"},
                     .footer_rows = 1,
                     .key_columns = {"venue", "code"},
                     .no_value = {"NA", "bid=0,00"},
                     .date_formats = {"at=%Y%m%d"},
                     .decimal_mark = ','}),
            "X:NA 'X'  1234.5 0 86400000000000 / Y:0 'Y' 0   ");
}

TEST_F(Draft, ProposesTypesThatLoseNothing) {
  drafted(
      "size,code,name,price,noise,day,us_day,none\n1,007,a,1.50,0.9997799999999999,2024-02-01,01/02/2024,\n"
      "2,007,b,2,1.1e-05,2024-02-01T10:00:00Z,01/02/2024,\n");
  std::vector<std::string> fields;
  for (const Field& it : schema.fields)
    fields.push_back(
        fmt::format("{} {} {}{}", it.name, type_name(it.type), it.scale, it.rounds ? " rounds" : ""));
  EXPECT_THAT(fields,
              ElementsAre("name text 0", "size int 0", "code text 0", "price decimal 2",
                          "noise decimal 9 rounds", "day timestamp 0", "us_day text 0", "none text 0"));
  EXPECT_THAT(notes, HasSubstr("--date-format"));
}

TEST_F(Draft, GivesASourceThatNoLaterRemarkOrJoinedFileFits) {
  const std::string table = "symbol,name,last,volume\nAAA,Alpha,1.5,100\nKEY,KeyCorp,15.5,200\n";
  drafted(table);
  for (const char* row :
       {"Most active,KEY,1.5,88000", "# Most active,KEY,1.5,88000", "Total,,17,300", "#AAA,Alpha,1.5,100",
        "NOTE 2030,,99.5,", "KEY,2,,", "symbol,name,volume,last\nBBB,Beta,5,2", "Page 1 of 2",
        "<html>Timeout</html>,,,", ",,GBp,"})
    EXPECT_THAT(read(table + row + "\n"), HasSubstr("line 4")) << row;
}

TEST_F(Draft, RoundsNothingButNoise) {
  EXPECT_EQ(drafted("symbol,price\nAAA,0.0000000004\nBBB,60000.5\n"),
            "AAA 0.0000000004 / BBB 60000.5000000000");
  EXPECT_EQ(drafted("symbol,price\nAAA,1.234567890123\nBBB,4.0000000000000005e-13\n"),
            "AAA 1.2345678901230 / BBB 0.0000000000004");
  EXPECT_EQ(drafted("symbol,price\nAAA,4e-10\nBBB,123456789012\n"), "AAA '4e-10' / BBB '123456789012'");
  EXPECT_THAT(notes, HasSubstr("18 digits"));
}

TEST_F(Draft, NeverGuessesBetweenDecimalsAndThousands) {
  const std::string volumes = "symbol;x\nAAA;1.234\nBBB;12.500\nCCC;800\n";
  for (const char* text :
       {volumes.c_str(), "symbol,x\nAAA,12.500\nBBB,800\n", "symbol,x\nAAA,\"1,234\"\n",
        "symbol\tx\nAAA\t1.234\n", "symbol;x;at\nAAA;164.655;17.30\n", "symbol,x,y\nAAA,10.125,\"1,2\"\n"})
    EXPECT_THAT(drafted(text), AllOf(HasSubstr("line 2"), HasSubstr("--decimal-mark"))) << text;
  EXPECT_EQ(drafted(volumes, {.decimal_mark = ','}), "AAA 1234 / BBB 12500 / CCC 800");
  EXPECT_EQ(drafted("symbol;x;y\nAAA;1.234;2,5\n"), "AAA 1234 2.5");
  EXPECT_EQ(drafted("symbol;x;y\nAAA;1.234;2.5\n"), "AAA 1.234 2.5");
  declare(R"("type": "decimal", "scale": 3)");
  EXPECT_THAT(created(volumes), HasSubstr("--decimal-mark"));
  EXPECT_EQ(created("symbol,x\nAAA,1.234\n"), "AAA 1.234");
}

TEST_F(Draft, ReadsFormattedNumbersOrSaysWhyNot) {
  EXPECT_EQ(drafted("symbol,x\nA,\"$1,234.50\"\nB,($5.00)\nC,N/A\nD,-$2\n"),
            "A 1234.50 / B -5.00 / C  / D -2.00");
  EXPECT_THAT(read("symbol,x\nA,€5\n"), HasSubstr("the source declares $"));
  EXPECT_EQ(drafted("symbol;x\nA;1.234,50 €\nB;-\n"), "A 1234.50 / B ");
  EXPECT_EQ(drafted("symbol,x\nA,1'234.50\nB,110'165\n"), "A 1234.50 / B 110165.00");
  for (const char* cell :
       {"12.5%", "1.2M", "1.5 million", "halted", "USD 5", "99 1/2", "110-165", "110'165", "110'16", "€5"}) {
    EXPECT_THAT(drafted(fmt::format("symbol,x\nA,$7\nB,{}\n", cell)), HasSubstr(fmt::format("B '{}'", cell)));
    EXPECT_THAT(notes, HasSubstr("Drafted 'x' as text")) << cell;
  }
}

TEST_F(Draft, SeesWhatASpreadsheetOrAStrayQuoteHasDone) {
  EXPECT_EQ(drafted("symbol,expiry,size\nA,45323,1.25E+04\n"), "A 45323 12500");
  EXPECT_THAT(notes, HasSubstr("If that is a time"));
  EXPECT_THAT(drafted("symbol,id\nA,1.23457E+11\n"), HasSubstr("shortened"));
  EXPECT_THAT(drafted("symbol,name\nAAPL,Apple\n9.28E+112,Visa\n"), HasSubstr("spreadsheet"));
  EXPECT_THAT(drafted("symbol,name,bid\nAAA,\",1\nBBB,Beta,2\nCCC,\",3\n"), HasSubstr("stray quote"));
  EXPECT_EQ(drafted("symbol,name,bid\nAAA,\"Alpha,\nInc\",1\n"), "AAA 'Alpha,\nInc' 1");
  EXPECT_EQ(drafted("symbol,name\nNESN,Nestl\xE9\n", {.encoding = "cp1252"}), "NESN 'Nestlé'");
  EXPECT_THAT(drafted("symbol,name\nNESN,Nestl\xE9\n"), HasSubstr("--encoding"));
}

TEST_F(Draft, ProposesValuationRulesFromNames) {
  terms = {{"Multiplier"}, "as-given", {"0"}};
  EXPECT_EQ(
      rules_for("Name,Ticker,Strike,Close,Last Sale,Ccy,Multiplier,Lot Size\nAlpha,AAA,5,1,2,USD,100,10\n"),
      R"({"price":["Last Sale","Close"],"no_value":["0"],"multiplier":"Multiplier","currency":"Ccy","name":"Name"})");
  EXPECT_EQ(schema.fields[kKeyField].name, "Ticker");
  EXPECT_THAT(notes, HasSubstr("The multiplier 'Multiplier' runs from 100 to 100"));
  terms = {};
  EXPECT_THAT(rules_for("symbol,bid,ask\nAAA,1,2\n"), HasSubstr(R"("price":["bid"])"));
  EXPECT_THAT(notes, HasSubstr("names no currency"));
  EXPECT_EQ(rules_for("symbol,strike,weight\nAAA,1,2\n"), "");
}

TEST_F(Draft, TakesNoMarkForAPriceOrAMultiplier) {
  terms.no_price = {"0"};
  for (const std::string mark :
       {"-1", "-1.00", "-9999", "999999.99", "2147483647", "-2147483648", "214748.3647", "4294967295"}) {
    EXPECT_THAT(rules_for("symbol,last\nAAA," + mark + "\nBBB,20.5\n"),
                HasSubstr(R"("no_value":["0",")" + mark + "\"]"));
    EXPECT_THAT(drafted("symbol,close,multiplier\nAAA,5," + mark + "\nBBB,5,50\n"),
                testing::StartsWith("AAA 5  / BBB 5 50"));
    EXPECT_THAT(notes, HasSubstr("Took " + mark));
  }
  for (const std::string price : {"-10", "-0.10", "-37.63", "99.99", "9999"})
    EXPECT_THAT(rules_for("symbol,last\nAAA," + price + "\n"), HasSubstr(R"("no_value":["0"])")) << price;
  terms.multiplier = {"multiplier"};
  EXPECT_THAT(drafted("symbol,close,multiplier\nAAA,5,50 USD\n"), HasSubstr("neither a field of numbers"));
}

TEST_F(Draft, OverlooksNoColumnOfSeveralCurrencies) {
  const auto under = [&](const std::string& header, const std::string& second = "JPY") {
    return rules_for(fmt::format("Ticker,Price,{}\nAAA,70.5,USD\nBBB,55.2,{}\n", header, second));
  };
  for (const char* header : {"Valuta", "Moneda", "Ccy Code"})
    EXPECT_THAT(under(header), HasSubstr(fmt::format(R"("currency":"{}")", header)));
  for (const char* second : {"JPY", "ISK", "€"}) EXPECT_EQ(under("Listed in", second), "") << second;
  EXPECT_THAT(notes, HasSubstr("'Listed in' has several currencies"));
  EXPECT_NE(under("Listed in", "USD"), "");
  EXPECT_NE(rules_for("Ticker,Price,Country\nAAA,70.5,USA\nBBB,55.2,JPN\n"), "");
}

TEST_F(Draft, OverlooksNoRareOrSpelledOutCurrencies) {
  for (const char* rest :
       {"Local Currency\nAAA,70.5,NGN\nBBB,55.2,KES\n", "Listed in\nAAA,70.5,NGN\nBBB,55.2,KES\n",
        "Listed in\nAAA,70.5,US Dollar\nBBB,55.2,Japanese Yen\n",
        "Local Ccy\nAAA,70.5,Tenge\nBBB,55.2,Som\n"})
    EXPECT_EQ(rules_for(std::string("Ticker,Price,") + rest), "") << rest;
  EXPECT_NE(rules_for("Ticker,Price,Name\nAAA,70.5,Family Dollar\nBBB,55.2,Beta\n"), "");
  EXPECT_NE(rules_for("Ticker,Price,Currency,Market Currency\nAAA,70.5,USD,USD\nBBB,55.2,USD,JPY\n"), "");
}

TEST_F(Draft, TakesNoValueDateForACurrency) {
  for (const char* day : {"08.01.2027", "20270108"}) {
    const std::string rules = rules_for(fmt::format("Symbol;Kurs;Valuta\nAAA;70,5;{0}\nBBB;55,2;{0}\n", day));
    EXPECT_THAT(rules, HasSubstr("Kurs")) << day;
    EXPECT_THAT(rules, testing::Not(HasSubstr("Valuta"))) << day;
  }
  EXPECT_EQ(rules_for("Symbol;Kurs;Valuta;Notiert\nAAA;70,5;08.01.2027;USD\nBBB;55,2;08.01.2027;JPY\n"), "");
}

TEST_F(Draft, TakesNoDescriptionThatCountsDaysForSteady) {
  std::string text = "symbol,Description,CRNCY,last\n";
  for (int row = 0; row < 20; ++row)
    text += fmt::format("K{0},Call with {1} days,EUR,{1}.5\n", row, 50 + row);
  drafted(text);
  expect_failure("it is steady", [&] { EXPECT_THAT(steady(), ElementsAre("CRNCY")) << "it is steady"; });
}

TEST_F(Draft, TakesNoOtherFigureForAPrice) {
  for (const char* header : {"Price Chg", "price_low"})
    EXPECT_EQ(rules_for(fmt::format("Ticker,{}\nAAA,70.5\nBBB,55.2\n", header)), "") << header;
  EXPECT_NE(rules_for("Ticker,Price ZAR\nAAA,70.5\nBBB,55.2\n"), "");
  EXPECT_THAT(
      rules_for(
          "Ticker,Price,NAV\nAAA,70.5,9100200300\nBBB,,5200300400\nCCC,64.1,830020010\nDDD,58.3,74001002\n"),
      HasSubstr(R"(["Price"])"));
  EXPECT_THAT(rules_for("Ticker,Price,NAV\nAAA,70.5,70.4312\nBBB,,55.1\n"), HasSubstr(R"(["Price","NAV"])"));
}

TEST_F(Draft, TakesTheColumnsOfItsRulesForSteady) {
  terms.multiplier = {"Point Value"};
  std::string text = "symbol,Bezeichnung,CRNCY,Point Value,last\n";
  for (int row = 0; row < 20; ++row) text += fmt::format("K{0},Firma {0},EUR,10,{1}.5\n", row, 50 + row);
  drafted(text);
  EXPECT_THAT(steady(), ElementsAre("Bezeichnung", "CRNCY", "Point Value"));
}

TEST_F(Draft, ProposesOnlyACurrencyThatItCanName) {
  const auto beside = [&](const std::string& header, const std::string& currency = "CAD") {
    return rules_for(fmt::format("Ticker,\"{}\",Currency\nAAA,70.5,{}\nBBB,55.2,USD\n", header, currency));
  };
  for (const auto& [header, currency] : {std::pair{"Price (GBp)", "GBX"},
                                         {"Price USD", "USD"},
                                         {"price_usd", "USD"},
                                         {"Price (in USD)", "USD"},
                                         {"Last Price [EUR]", "EUR"}})
    EXPECT_THAT(beside(header), AllOf(HasSubstr(fmt::format(R"("default_currency":"{}")", currency)),
                                      Not(HasSubstr("Currency"))))
        << header;
  EXPECT_THAT(beside("Price"), HasSubstr(R"("currency":"Currency")"));
  for (const char* header : {"Price ($)", "Price (USD or CAD)", "Price (GBp unless stated)",
                             "Price (local close, USD)", "Price (local, JPY)", "Price (MXN)", "Price MXN"})
    EXPECT_EQ(beside(header), "") << header;
  EXPECT_EQ(beside("Price", "US Dollar"), "");
  EXPECT_EQ(rules_for("Ticker,Price,Currency\nAAA,$70.5,EUR\nBBB,$55.2,USD\n"), "");
  EXPECT_EQ(rules_for("Ticker,Price,Currency\nAAA,70.5,840\n"), "");
  EXPECT_EQ(rules_for("Prices in pence\nTicker,Price,Currency\nAAA,70.5,GBP\nBBB,55.2,GBP\n"), "");
  EXPECT_THAT(notes, HasSubstr("speaks of pence"));
  EXPECT_THAT(rules_for("Ticker,\"Price (RMB, CNY)\"\nAAA,70.5\n"), Not(HasSubstr("currency")));
}

TEST_F(Draft, TakesMinusOneForAPriceWhereOthersAreNegative) {
  terms.no_price = {"0"};
  EXPECT_THAT(rules_for("symbol,last,close\nAAA,0.25,-0.40\nBBB,70,71\n"),
              HasSubstr(R"("no_value":["0"],"true_prices":["-1"])"));
}

TEST_F(Draft, LeavesMinusOneOpenWhereTheFileDoes) {
  terms.no_price = {"0"};
  for (const std::string rows : {"A,0.25\n", "A,-0.25\nB,-1.00\n"})
    EXPECT_EQ(rules_for("symbol,last\n" + rows), R"({"price":["last"],"no_value":["0"]})");
}

TEST_F(Draft, LeavesOpenWhatNoFileShows) {
  for (const char* rows : {"PENNY,7.5,GBP\n", "GILT,104.5,GBP\n", "VOD,70.5,GBP\nAZN,11800,GBP\n",
                           "A,70.5,USD\nMARK,12345,USD\n"}) {
    drafted(std::string("symbol,last,currency\n") + rows);
    EXPECT_THAT(open_questions(schema.valuation),
                AllOf(HasSubstr("--multiplier"), HasSubstr("--currency"), HasSubstr("--no-price")))
        << rows;
  }
  terms = {.currency = "as-given", .no_price = {"none"}};
  EXPECT_THAT(rules_for("symbol,last,multiplier\nA,1.5,100\n"), Not(HasSubstr("multiplier")));
  EXPECT_THAT(open_questions(schema.valuation),
              AllOf(HasSubstr("--multiplier"), Not(HasSubstr("--currency"))));
}

TEST_F(Draft, TakesTheOperatorsWordOnPenceMarksAndGilts) {
  terms = {{"1"}, "GBX", {"0", "12345"}};
  drafted("symbol,last,currency\nPENNY,7.5,GBP\nMARK,12345,GBP\n");
  EXPECT_EQ(
      schema.valuation,
      R"({"price":["last"],"no_value":["0","12345"],"default_multiplier":"1","default_currency":"GBX"})");
  terms = {{"0.01"}, "as-given", {"none"}};
  drafted("symbol,last,currency\nTR28,104.5,GBP\nTG35,68.2,GBP\n");
  EXPECT_EQ(schema.valuation,
            R"({"price":["last"],"no_value":[],"default_multiplier":"0.01","currency":"currency"})");
  terms = {{"lot", "1"}, "Listed in", {"0"}};
  EXPECT_THAT(rules_for("Ticker,Price,lot,Listed in\nAAA,70.5,5,USD\nBBB,55.2,,JPY\n"),
              HasSubstr(R"("multiplier":"lot","default_multiplier":"1","currency":"Listed in")"));
}

TEST_F(Draft, RefusesAnAnswerThatDoesNotFitTheFile) {
  for (const auto& [given, message] : std::vector<std::pair<PriceTerms, std::string>>{
           {{.multiplier = {"1"}}, "it has the column 'Point Value'"},
           {{.multiplier = {"0"}}, "above zero"},
           {{.multiplier = {"-1"}}, "above zero"},
           {{.multiplier = {"lots"}}, "neither a field"},
           {{.currency = "ccy"}, "neither a column of text"},
           {{.currency = "last"}, "neither a column of text"},
           {{.no_price = {"none", "0"}}, "no plain number"}}) {
    terms = given;
    EXPECT_THAT(drafted("symbol,last,Point Value\nA,1.5,50\n"), HasSubstr(message));
  }
}

TEST_F(Draft, DeclaresTheDecimalsThatManyNumbersUse) {
  const auto file = [](double first, int decimals, int rows = 30) {
    std::string text = "symbol,last\n";
    for (int row = 0; row < rows; ++row)
      text += fmt::format("S{},{:.{}f}\n", row, first + 0.0137 * row, decimals);
    return text;
  };
  drafted(file(1, 4));
  EXPECT_EQ(source.columns[1].decimals, 4);
  const importer::Source earlier = source;
  created(file(1.1, 2), {}, &earlier);
  EXPECT_EQ(source.columns[1].decimals, 2);
  created(file(1, 4, 5));
  EXPECT_EQ(source.columns[1].decimals, 0);
}

TEST_F(Draft, KeepsAProvidersSpellingsForItsFilesAlone) {
  drafted("symbol;last\nA;1,250\n", {.no_value = {"0"}, .decimal_mark = ','});
  schema = with_drop_mark(schema);
  EXPECT_THAT(created("symbol,last\nA,1.250\n"), HasSubstr("--decimal-mark"));
  EXPECT_EQ(created("symbol,last,present\nA,1.250,1\nTotal,0.000,1\n"), "A 1.250  / Total 0.000 ");
  EXPECT_EQ(created("symbol,last,old,dropped_on,present\nA,0.000,x,,1\n", {.ignored_columns = {"old"}}),
            "A 0.000 ");
  const importer::Source earlier = source;
  EXPECT_EQ(created("symbol;last\nA;1,250\nB;0\n", {}, &earlier), "A 1.250  / B  ");
}

TEST_F(Draft, RefusesAFirstFileThatSaysThatItIsShort) {
  const std::string table = "symbol,bid\nAAA,1\nBBB,2\n";
  for (const char* line :
       {"Record count: 3", "(1000 rows)", "Page 1 of 2", "Showing 1 to 2 of 250 entries",
        "Results 1-2 of 250", "Displaying 2 of 9 rows", "Error: out of memory", "<html>Timeout</html>"}) {
    EXPECT_THAT(drafted(table + line), HasSubstr("may be cut short")) << line;
    EXPECT_NO_THROW(draft_schema(saved(table + line), {.overruled = {importer::Check::kCount}}));
  }
  for (const char* line : {"Record count: 2", "Page 1 of 1", "Showing 1 to 2 of 2 entries",
                           "Errors and omissions excepted", "Record date: 3 March 2025"})
    EXPECT_EQ(drafted(table + line), "AAA 1 / BBB 2") << line;
}

TEST_F(Draft, TakesNoAverageForARecord) {
  const std::string table = "symbol,bid\nAAA,1.0\nBBB,2.0\n";
  for (const char* row :
       {"AVERAGE,1.5\n", "TOTAL,3.0\n", "MEDIAN,1.5\n", "AVG,1.5\n", "SUM,3\n", "MAX,2.0\n"}) {
    EXPECT_THAT(drafted(table + row), HasSubstr("--footer-rows")) << row;
    EXPECT_EQ(drafted(table + row, {.footer_rows = 1}), "AAA 1.0 / BBB 2.0") << row;
  }
  EXPECT_THAT(drafted(table + "TOTAL,3.0\n", {.footer_rows = 0}), HasSubstr("TOTAL 3.0"));
}

TEST_F(Draft, NorOneUnderAnUnknownLabel) {
  const std::string records = drafted("symbol,bid\nAAA,1.0\nBBB,2.0\nSNITT,1.5\n");
  expect_failure("a record",
                 [&] { EXPECT_NE(records, "AAA 1.0 / BBB 2.0 / SNITT 1.5") << "it is a record"; });
}

TEST_F(Draft, RefusesNumbersThatASeparatorSplitsInEveryRow) {
  for (const char* rows : {"A,1,250.00,\nB,2,310.50,\nC,11,999.00,\n", "A,164,65,\nB,291,60,\nC,5,10,\n"})
    EXPECT_THAT(drafted(std::string("symbol,last,note\n") + rows), HasSubstr("may split")) << rows;
  EXPECT_EQ(drafted("symbol,last,size\nA,1.5,250,\nB,2.5,310,\nC,3.5,9,\n"),
            "A 1.5 250 / B 2.5 310 / C 3.5 9");
}

TEST_F(Draft, GuessesNoCenturyForALateYear) {
  const std::string gilts = "symbol,due\nA,01/01/34\nB,01/01/70\n";
  EXPECT_THAT(drafted(gilts, {.date_formats = {"%d/%m/%y"}}), HasSubstr("%20y"));
  EXPECT_EQ(drafted(gilts, {.date_formats = {"%d/%m/%20y"}}),
            "A 2019686400000000000 / B 3155760000000000000");
  EXPECT_EQ(drafted(gilts, {.date_formats = {"%d/%m/%19y"}}), "A 2019686400000000000 / B 0");
  EXPECT_EQ(
      drafted("symbol,issued,due\nA,01/01/70,70-01-01\n", {.date_formats = {"%d/%m/%19y", "%20y-%m-%d"}}),
      "A 0 3155760000000000000");
  EXPECT_EQ(drafted("symbol,due\nA,01/01/55\n", {.date_formats = {"%d/%m/%19y"}}), "A 2682374400000000000");
  EXPECT_EQ(drafted("symbol,due,size\nA,340101,850312\nB,,7\n", {.date_formats = {"%y%m%d"}}),
            "A 2019686400000000000 850312 / B  7");
}

TEST_F(Draft, KeepsAnExportedTextThatLooksLikeAFormula) {
  drafted("symbol,name\nA,x\n");
  EXPECT_THAT(created("symbol,name,present\nA,\"=\"\"007\"\"\",1\n"), HasSubstr("=\"007\""));
}

TEST_F(Draft, DoubtsNoValueOfAnExport) {
  drafted("symbol,name,at\nA,x,2025-02-25\n");
  EXPECT_THAT(created("symbol,name,at,present\nA,1.2E+10,5,1\nB,\"a,b\nc,d,e,f\",,1\n"),
              AllOf(testing::StartsWith("A '1.2E+10'"), HasSubstr("c,d,e,f")));
}

TEST_F(Draft, ReadsAnExportAsItWasWritten) {
  drafted("symbol,last\nA,1.5\n");
  EXPECT_EQ(created("symbol,last,present\nA,2.5,1\n"), "A 2.5");
  EXPECT_EQ(created("key,last,present\nA,2.5,1\n"), "A 2.5");
}

TEST_F(Draft, PrintsTheRangeThatShowsAnUnusualMark) {
  drafted("symbol,last\nVOD,70.5\nAAA,12345\n");
  EXPECT_THAT(notes, HasSubstr("runs from 70.5 to 12345.0"));
}

TEST_F(Draft, ReadsAFileAsTheReleaseThatMadeItsFeedDid) {
  schema = schema_from_json(R"({"key": "symbol", "fields": [{"name": "symbol", "type": "text"},
      {"name": "last_price", "type": "int"}, {"name": "note", "type": "text"}]})");
  schema.import = R"({"all_rows": true})";
  std::string rows;
  for (int row = 10; row < 40; ++row) rows += fmt::format("S{0},{0},Paris\n", row);
  EXPECT_THAT(created("Symbol,LastPrice,Note\n" + rows), HasSubstr("S10"));
  EXPECT_THAT(created("Symbol,Last Price,Note\n" + rows + "TOTAL,55,\n"), HasSubstr("TOTAL"));
}

}  // namespace
}  // namespace kestrel::drafting
