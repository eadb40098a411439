#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/os/scratch_folder.h"
#include "expected_failure.h"
#include "tools/importer/draft_schema.h"
#include "tools/importer/read_records.h"
#include "tools/importer/saved_options.h"

namespace kestrel::importer {
namespace {

using testing::AllOf;
using testing::HasSubstr;

struct Draft : testing::Test {
  std::filesystem::path saved(std::string_view text) const {
    std::ofstream(folder.path() / "file.csv", std::ios::binary) << text;
    return folder.path() / "file.csv";
  }

  /// The records under the last schema, with text in quotes, or else the refusal.
  std::string read(std::string_view text, const ImportOptions& options = {}) {
    try {
      const ImportedFile imported = read_records(saved(text), schema, options);
      notes += fmt::to_string(fmt::join(imported.notes, "\n"));
      std::vector<std::string> records;
      for (std::size_t at = 0; at < imported.records.size(); ++at)
        records.push_back(spelled(imported.records.row(at)));
      return fmt::to_string(fmt::join(records, " / "));
    } catch (const InputError& error) {
      return error.what();
    }
  }

  /// Drafts a schema with the options, and reads the file without them.
  std::string drafted(std::string_view text, const ImportOptions& options = {}) {
    try {
      const DraftedSchema draft = draft_schema(saved(text), options);
      notes = fmt::to_string(fmt::join(draft.notes, "\n"));
      schema = schema_from_json(schema_to_json(draft.schema));
    } catch (const InputError& error) {
      return error.what();
    }
    return read(text);
  }

  std::string spelled(const Row& row) const {
    std::string text = std::get<std::string>(row[kKeyField]);
    for (std::size_t field = 1; field < row.size(); ++field) {
      const std::string value = format_value(schema.fields[field], row[field]);
      text += std::holds_alternative<std::string>(row[field]) ? " '" + value + "'" : " " + value;
    }
    return text;
  }

  void declare(std::string_view field, std::string_view more = "") {
    schema = schema_from_json(fmt::format(
        R"({{"key": "symbol", "fields": [{{"name": "symbol", "type": "text"}}, {{"name": "x", {}}}]{}}})",
        field, more));
  }

  os::ScratchFolder folder;
  Schema schema;
  std::string notes;
};

TEST_F(Draft, ReadsAnOptionChain) {
  const std::string chain =
      "Calls,,,Puts,\nBid,Ask,Strike,Bid,Ask\n1.1,1.2,97.5,3.1,3.2\n0.1,0.2,100,4.1,4.2\n";
  const std::string records = "100 0.1 0.2 4.1 4.2 / 97.5 1.1 1.2 3.1 3.2";
  EXPECT_EQ(drafted(chain), records);
  EXPECT_EQ(schema.fields[3].name, "Bid_2");
  EXPECT_EQ(schema.valuation, "");
  EXPECT_EQ(drafted(chain, {.column_names = {"call_bid", "call_ask", "strike", "put_bid", "put_ask"}}),
            records);
}

TEST_F(Draft, ReadsHeadersThatAreMissingOrDecorated) {
  EXPECT_EQ(drafted("AAA,10\nBBB,5\n"), "AAA 10 / BBB 5");
  EXPECT_EQ(drafted(",bid\nAAA,10\nBBB,5\n"), "AAA 10 / BBB 5");
  EXPECT_EQ(drafted("symbol,bid\n-,USD\nAAA,10\nBBB,5\n"), "AAA 10 / BBB 5");
  EXPECT_EQ(drafted("symbol|bid\n------|---\nAAA|10\nBBB|5\n"), "AAA 10 / BBB 5");
  EXPECT_EQ(drafted(",symbol,bid\n0,AAA,10\n1,BBB,5\n"), "AAA 10 / BBB 5");
  EXPECT_EQ(read("Symbol*,Bid (USD)\n=\"000001\",7\n"), "000001 7");
  EXPECT_THAT(read("symbol,Bid (USD),Bid (EUR)\nAAA,7,6\n"), HasSubstr("no field for the columns"));
}

TEST_F(Draft, LeavesOutWhatFollowsTheRecords) {
  for (const char* end :
       {"File Creation Time: 1111202012:13,,", "File Creation Time:,2024-01-02,", "Total,,15", "End of file",
        "Records,2,", "All prices are delayed by some minutes,,", "# exported by hand", "Prepared by:,Desk,",
        "\nDate,Symbol,Side,Size\n2024-01-02,AAA,Buy,1", "\nTrades,,\nDay,Symbol,Side\n2024-01-02,AAA,Buy"}) {
    EXPECT_EQ(drafted(fmt::format("symbol,bid,size\nAAA,1,10\nBBB,2,5\n{}\n", end)), "AAA 1 10 / BBB 2 5")
        << end;
    EXPECT_THAT(notes, HasSubstr("Passed over")) << end;
  }
}

TEST_F(Draft, AsksAboutARowThatMayBeNoRecord) {
  const std::string start = "symbol,bid\nAAA,1\nBBB,2\n";
  for (const char* end : {"BRK B,\nCCC,3", "EOF,", "2024-01-02,", "AVERAGE,1.5", "TRAILER,2", "Note 2030,99"})
    EXPECT_THAT(drafted(start + end), AllOf(HasSubstr("line 4"), HasSubstr("--keep-line 4"))) << end;
  EXPECT_THAT(drafted(start + "bid,symbol\n3,CCC"), AllOf(HasSubstr("line 4"), HasSubstr("--all-rows")));
  EXPECT_EQ(drafted(start + "EOF,", {.all_rows = true}), "AAA 1 / BBB 2 / EOF ");
  EXPECT_EQ(drafted(start + "CCC,\nSUM,7"), "AAA 1 / BBB 2 / CCC  / SUM 7");
}

TEST_F(Draft, PassesOverTitlesOfAnyLengthBetweenRecords) {
  for (const std::string title :
       {"Bonds", "BONDS", "ETFs", "Energy", "US Equities", "FIXED INCOME", "Section 2", "Öl & Gas",
        "Exchange traded funds", "Shares that are admitted to trading on the main market"}) {
    for (const std::string padding : {"", ","}) {
      const std::string line = title + padding + "\n";
      EXPECT_EQ(drafted("symbol,bid\nAAA,1\nBBB,2\n" + line + "CCC,3"), "AAA 1 / BBB 2 / CCC 3") << line;
      EXPECT_THAT(notes, HasSubstr("Passed over line 4")) << line;
      EXPECT_EQ(drafted("symbol,bid\n" + line + "AAA,1\n\n" + line + "BBB,2"), "AAA 1 / BBB 2") << line;
      EXPECT_EQ(
          drafted("name,symbol\nAlpha Mining Ltd,AAA\n" + line + "Beta,BBB", {.key_columns = {"symbol"}}),
          "AAA 'Alpha Mining Ltd' / BBB 'Beta'")
          << line;
    }
  }
  EXPECT_EQ(drafted("symbol,bid\nFX\nAAA,1\nETF\nBBB,2"), "AAA 1 / BBB 2");
  EXPECT_EQ(drafted("symbol,bid\nAAA,1\nOPEN,\nBBB,2"), "AAA 1 / BBB 2 / OPEN ");
  EXPECT_THAT(drafted("symbol,bid\nAAA,1\nCCC\nBBB,2"), HasSubstr("line 3"));
}

TEST_F(Draft, RoundsNothingButNoise) {
  EXPECT_EQ(drafted("symbol,price\nAAA,0.0000000004\nBBB,60000.5\n"),
            "AAA 0.0000000004 / BBB 60000.5000000000");
  EXPECT_EQ(drafted("symbol,price\nAAA,1.234567890123\nBBB,4.0000000000000005e-13\n"),
            "AAA 1.2345678901230 / BBB 0.0000000000004");
  EXPECT_EQ(drafted("symbol,price\nAAA,4e-10\nBBB,123456789012\n"), "AAA '4e-10' / BBB '123456789012'");
  EXPECT_THAT(notes, HasSubstr("18 digits"));
  declare(R"("type": "decimal", "scale": 2, "round": true)", R"(, "valuation": {"price": "x"})");
  EXPECT_THAT(read("symbol,x\nAAA,0.0004\n"), HasSubstr("rounded to zero"));
}

TEST_F(Draft, NeverGuessesBetweenDecimalsAndThousands) {
  const std::string volumes = "symbol;x\nAAA;1.234\nBBB;12.500\nCCC;800\n";
  for (const char* text : {volumes.c_str(), "symbol,x\nAAA,12.500\nBBB,800\n", "symbol,x\nAAA,\"1,234\"\n",
                           "symbol\tx\nAAA\t1.234\n"})
    EXPECT_THAT(drafted(text), AllOf(HasSubstr("line 2"), HasSubstr("--decimal-mark"))) << text;
  EXPECT_EQ(drafted(volumes, {.decimal_mark = ','}), "AAA 1234 / BBB 12500 / CCC 800");
  EXPECT_EQ(drafted("symbol;x;y\nAAA;1.234;2,5\n"), "AAA 1234 2.5");
  EXPECT_EQ(drafted("symbol;x;y\nAAA;1.234;2.5\n"), "AAA 1.234 2.5");
  declare(R"("type": "decimal", "scale": 3)");
  EXPECT_THAT(read(volumes), HasSubstr("--decimal-mark"));
  EXPECT_EQ(read("symbol,x\nAAA,1.234\n"), "AAA 1.234");
  declare(R"("type": "int")");
  EXPECT_THAT(read("symbol,x\nAAA,12.000\n"), HasSubstr("--decimal-mark"));
}

TEST_F(Draft, ReadsFormattedNumbersOrSaysWhyNot) {
  EXPECT_EQ(drafted("symbol,x\nA,\"$1,234.50\"\nB,($5.00)\nC,N/A\nD,-$2\n"),
            "A 1234.50 / B -5.00 / C  / D -2.00");
  EXPECT_EQ(drafted("symbol;x\nA;1.234,50 €\nB;-\n"), "A 1234.50 / B ");
  EXPECT_EQ(drafted("symbol,x\nA,1'234.50\nB,110'165\n"), "A 1234.50 / B 110165.00");
  for (const char* cell :
       {"12.5%", "1.2M", "1.5 million", "halted", "USD 5", "99 1/2", "110-165", "110'165", "110'16", "€5"}) {
    EXPECT_THAT(drafted(fmt::format("symbol,x\nA,$7\nB,{}\n", cell)), HasSubstr(fmt::format("B '{}'", cell)));
    EXPECT_THAT(notes, HasSubstr("Drafted 'x' as text")) << cell;
  }
  declare(R"("type": "int")");
  EXPECT_THAT(read("symbol,x\nA,110'165\n", {.decimal_mark = '.'}), HasSubstr("ticks"));
  EXPECT_EQ(read("symbol,x\nA,110'165\n", {.decimal_mark = '.', .apostrophe_thousands = true}), "A 110165");
}

TEST_F(Draft, PointsOutWhatASpreadsheetMayHaveChanged) {
  EXPECT_EQ(drafted("symbol,expiry,size,ccy\nA,45323,1.25E+04, USD\n"), "A 45323 12500 ' USD'");
  EXPECT_THAT(notes, AllOf(HasSubstr("day numbers"), HasSubstr("--trim")));
  EXPECT_THAT(drafted("symbol,id\nA,1.23457E+11\n"), HasSubstr("shortened"));
}

TEST_F(Draft, TakesThePricesOwnCurrencyBeforeAColumnOfCurrencies) {
  for (const auto& [header, currency] :
       {std::pair{"Price (GBp)", "GBX"}, {"Price USD", "USD"}, {"price_usd", "USD"}}) {
    drafted(fmt::format("Ticker,{},Currency\nAAA,70.5,GBP\nBBB,55.2,GBP\n", header));
    EXPECT_THAT(schema.valuation, HasSubstr(fmt::format(R"("default_currency":"{}")", currency))) << header;
    EXPECT_THAT(schema.valuation, testing::Not(HasSubstr(R"("currency")"))) << header;
  }
  drafted("Ticker,Price,Trading Curr.\nAAA,70.5,USD\nBBB,55.2,JPY\n");
  EXPECT_THAT(schema.valuation, HasSubstr(R"("currency":"Trading Curr.")"));
  drafted("Prices in pence\nTicker,Price,Currency\nAAA,70.5,GBP\nBBB,55.2,GBP\n");
  EXPECT_EQ(schema.valuation, "");
  EXPECT_THAT(notes, HasSubstr("speaks of pence"));
}

TEST_F(Draft, TakesNoCurrencyFromAHeaderThatAllowsSeveral) {
  const auto draft_with = [&](const char* header) {
    drafted(fmt::format("Ticker,\"{}\",Currency\nAAA,70.5,CAD\nBBB,55.2,USD\n", header));
    return schema.valuation;
  };
  for (const char* header : {"Price (USD or CAD)", "Price (CAD, USD)", "Price (CAD / USD)"})
    EXPECT_THAT(draft_with(header), HasSubstr(R"("currency":"Currency")")) << header;
  EXPECT_EQ(draft_with("Price (GBp unless stated)"), "");
  EXPECT_THAT(notes, HasSubstr("speaks of pence"));
}

TEST_F(Draft, TakesNoOtherWordOfAHeaderForASecondCurrency) {
  for (const char* header :
       {"Price (EOD, USD)", "Close (EOD USD)", "Price (4pm EST, USD)", "Price (last or close, USD)",
        "Close (split and dividend adjusted, USD)", "Price (CAD converted to USD)"}) {
    drafted(fmt::format("Ticker,\"{}\"\nAAA,70.5\nBBB,55.2\n", header));
    EXPECT_THAT(schema.valuation, HasSubstr(R"("default_currency":"USD")")) << header;
  }
}

TEST_F(Draft, ProposesNoRulesIfAHeaderNamesACurrencyAmongWordsBesideAColumnOfCurrencies) {
  const auto draft_with = [&](const char* header) {
    drafted(fmt::format("Ticker,\"{}\",Currency\nAAA,70.5,CAD\nBBB,55.2,USD\n", header));
    return schema.valuation;
  };
  for (const char* header :
       {"Close (adjusted and in USD)", "Price (converted from local to USD)", "Price (local close, USD)",
        "Price (CAD->USD)", "Price (USD, adjusted)", "Price (local or USD)", "Price (if blank, USD)",
        "Price (EOD, USD)", "Close (EOD USD)", "Price (4pm EST, USD)", "Price (last or close, USD)",
        "Close (split and dividend adjusted, USD)", "Price (CAD converted to USD)"}) {
    EXPECT_EQ(draft_with(header), "") << header;
    EXPECT_THAT(notes, HasSubstr(fmt::format("'{}' may be in the currency that it names", header)));
  }
  for (const char* header : {"Price (USD)", "Price (in USD)", "Last Price [USD]", "Price USD"})
    EXPECT_THAT(draft_with(header), HasSubstr(R"("default_currency":"USD")")) << header;
  for (const char* header : {"Price", "Price (local)", "Close (adjusted)"})
    EXPECT_THAT(draft_with(header), HasSubstr(R"("currency":"Currency")")) << header;
}

TEST_F(Draft, TakesACurrencyThatAHeaderNamesInTwoWays) {
  for (const char* header : {"Price (local, JPY)", "Price (RMB, CNY)", "Price (GBp/GBX)"}) {
    drafted(fmt::format("Ticker,\"{}\"\nAAA,70.5\nBBB,55.2\n", header));
    expect_failure("as several",
                   [&] { EXPECT_THAT(schema.valuation, HasSubstr("default_currency")) << "as several"; });
  }
}

TEST_F(Draft, ProposesNoRuleThatMisreadsAPrice) {
  drafted("Ticker,Price ($),Currency\nAAA,70.5,EUR\nBBB,55.2,USD\n");
  expect_failure("as euros", [&] {
    EXPECT_THAT(schema.valuation, testing::Not(HasSubstr(R"("currency")"))) << "as euros";
  });
  drafted("symbol,last,close\nAAA,-1,10.25\nBBB,20.50,20.25\n");
  expect_failure("as a price", [&] { EXPECT_THAT(schema.valuation, HasSubstr("-1")) << "as a price"; });
}

TEST_F(Draft, TakesARecordThatLooksLikeACommentOrAHeader) {
  expect_failure("--keep-line", [&] {
    EXPECT_THAT(drafted("name,symbol,price\nAlpha Inc,AAA,1\n# 1 Holdings,BBB,3\nDelta Inc,DDD,7\n"),
                testing::EndsWith(" 7"));
  });
  const std::string rest = "BBB,NYSE\nCCC,NYSE\nDDD,NYSE\n";
  drafted(rest, {.column_names = {"symbol", "venue"}});
  EXPECT_THAT(read("AAIC,Arlington Asset\n" + rest), testing::StartsWith("AAIC "));
  expect_failure("Its header reads", [&] {
    EXPECT_THAT(read("AAICpB,Arlington Asset\n" + rest), testing::StartsWith("AAICpB "));
  });
}

TEST_F(Draft, ProposesValuationRulesFromNames) {
  drafted("Name,Ticker,Strike,Close,Last Sale,Ccy,Multiplier,Lot Size\nAlpha,AAA,5,1,2,USD,100,10\n");
  EXPECT_EQ(schema.fields[kKeyField].name, "Ticker");
  EXPECT_EQ(
      schema.valuation,
      R"({"price":["Last Sale","Close"],"no_value":["0"],"currency":"Ccy","multiplier":"Multiplier","name":"Name"})");
  drafted("symbol,bid,ask\nAAA,1,2\n");
  EXPECT_THAT(schema.valuation, HasSubstr(R"("price":["bid"])"));
  drafted("symbol,strike,weight\nAAA,1,2\n");
  EXPECT_EQ(schema.valuation, "");
}

TEST_F(Draft, AppliesARememberedLayoutOnlyToFilesOfItsKind) {
  const std::string first = "symbol;last;size\nAAA;1,50;1.000\nBBB;0,00;5\nZ9;;\n";
  EXPECT_EQ(drafted(first, {.footer_rows = 1, .no_value = {"last=0,00"}}), "AAA 1.50 1000 / BBB  5");
  EXPECT_EQ(read("symbol,last\nAAA,1.250\nBBB,0\n"), "AAA 1.25  / BBB  ");
  const std::string unfooted = "symbol;last;size\nAAA;1,50;1\nBBB;-;5\n";
  EXPECT_THAT(read(unfooted), HasSubstr("line 3 reads like a record"));
  EXPECT_EQ(read(unfooted + "CCC;0;1\n", {.footer_rows = 0, .no_value = {"-"}}),
            "AAA 1.50 1 / BBB  5 / CCC  1");
  declare(R"("type": "int")", R"(, "import": {"novalue": ["0"]})");
  EXPECT_THAT(read("symbol,x\nA,0\n"), HasSubstr("'novalue' is not an option"));
}

TEST_F(Draft, TakesNoRecordForAnotherTablesHeader) {
  const std::string start = "symbol,bid,ask\nAAA,1,2\nBBB,3,4\n\n";
  EXPECT_EQ(drafted(start + "TGX,halted,halted\nCCC,5,6\n", {.no_value = {"halted"}}),
            "AAA 1 2 / BBB 3 4 / CCC 5 6 / TGX  ");
  EXPECT_EQ(drafted("id,name\n0700,Tencent\n7203,Toyota\n\nAAPL,Apple\n", {.key_columns = {"id"}}),
            "0700 'Tencent' / 7203 'Toyota' / AAPL 'Apple'");
  drafted(start);
  for (const char* rest : {"TGX,halted,halted\nCCC,5,6\n", "TGX,halted,halted\n", "Symbol,Bid\nCCC,5\n",
                           "Sector,Weight\nTech,30\n\nCCC,5,6\n"}) {
    EXPECT_THAT(drafted(start + rest), HasSubstr("reads like a record")) << rest;
    EXPECT_EQ(read(start + rest, {.trusted = true}), "AAA 1 2 / BBB 3 4") << rest;
  }
  EXPECT_EQ(drafted(start + "Sector,Weight\nTech,30\n"), "AAA 1 2 / BBB 3 4");
  EXPECT_THAT(read("ZZZ,7,8\n" + start), HasSubstr("line 1, which starts 'ZZZ'"));
}

TEST_F(Draft, RefusesAFileThatShowsThatItIsShort) {
  const std::string start = "symbol,bid\nAAA,1\nBBB,2\n";
  for (const char* end :
       {"Record count: 3", "Records:,1", "Total rows: 1,000", "(3 rows affected by this query)",
        "Page 1 of 2", "<html><body>The server gave up waiting</body></html>", "Error: out of memory"})
    EXPECT_THAT(drafted(start + end), AllOf(HasSubstr("line 4"), HasSubstr("--trust-file"))) << end;
  EXPECT_THAT(drafted("Records: 3\n" + start), HasSubstr("line 1 counts 3"));
  EXPECT_THAT(drafted(start + "TRL,20250224,0000003", {.footer_rows = 1}), HasSubstr("line 4 counts 3"));
  for (const char* end : {"Record count: 2", "Page 2 of 2", "Lines: 4", "Record date: 5 March 2024"})
    EXPECT_EQ(drafted(start + end), "AAA 1 / BBB 2") << end;
  EXPECT_EQ(read(start + "Record count: 3", {.trusted = true}), "AAA 1 / BBB 2");
}

TEST_F(Draft, KnowsOtherWaysToSayThatAFileIsShort) {
  const std::string start = "symbol,bid\nAAA,1\nBBB,2\n";
  for (const char* end : {"Total holdings: 3", "Total Record: 3", "END OF FILE: 3", "Page 1/2",
                          "Note: rate limit exceeded", "Note: output limited to the first 2 results",
                          "Records: 2 Failed: 1", "Number of records in file: 3"})
    EXPECT_THAT(drafted(start + end), AllOf(HasSubstr("line 4"), HasSubstr("--trust-file"))) << end;
  EXPECT_THAT(drafted("Showing 2 of 1,000\n" + start), HasSubstr("line 1 says"));
}

TEST_F(Draft, TakesOrdinaryTitlesAndTrailersForNoSignOfACut) {
  const std::string table = "symbol,bid,ask\nAAA,1,2\nBBB,3,4\n";
  for (const std::string title : {"Instrument records for 24 Feb 2025", "S&P 500 index items",
                                  "Daily list - business day 16 of 20", "Number of issuers,37"})
    EXPECT_EQ(drafted(title + "\n" + table), "AAA 1 2 / BBB 3 4") << title;
  for (const char* end :
       {"All records as of 25 Feb 2025", "Records: 2 Failed: 0", "Error count: 0", "Tracking error: 0.04",
        "Prices are indicative and may be incomplete", "Source: Market Data Gateway"})
    EXPECT_EQ(drafted(table + end), "AAA 1 2 / BBB 3 4") << end;
}

TEST_F(Draft, KnowsATrailerWhateverItsDateAndNotByASubtotal) {
  const std::string table = "symbol,bid\nAAA,1\nBBB,2\n";
  drafted(table);
  const auto trailer = [&](const char* end) {
    return read_records(saved(table + end), schema).passed_over.surroundings().outline().trailer;
  };
  EXPECT_EQ(trailer("Generated Mon Feb 24 18:00:01 2025"), trailer("Generated Tue Feb 25 18:00:02 2025"));
  EXPECT_EQ(trailer("Created February 28 2025"), trailer("Created March 3 2025"));
  EXPECT_NE(trailer("Subtotal: 3\nEnd of file"), trailer("Subtotal: 3"));
}

TEST_F(Draft, TakesNoTickerForTheColumnThatItIsSpelledLike) {
  EXPECT_EQ(
      drafted("symbol,high,low\nAAA,2,1\nBBB,4,3\n\nLOW,halted,halted\nCCC,6,5\n", {.no_value = {"halted"}}),
      "AAA 2 1 / BBB 4 3 / CCC 6 5 / LOW  ");
  EXPECT_EQ(
      drafted("key,high,low\nAAA,2,1\nBBB,4,3\n\nKEY,halted,halted\nCCC,6,5\n", {.no_value = {"halted"}}),
      "AAA 2 1 / BBB 4 3 / CCC 6 5 / KEY  ");
  EXPECT_THAT(drafted("symbol,high,low\nAAA,2,1\nBBB,4,3\n\nLOW,halted,halted\nCCC,6,5\n"),
              HasSubstr("reads like a record"));
}

TEST_F(Draft, SeesRowsBetweenStrayQuotesWhenLinesEndWithASeparator) {
  EXPECT_THAT(drafted("symbol,name,bid,\nAAA,\",1,\nBBB,Beta,2,\nCCC,\",3,\n"),
              HasSubstr("line 2: a quoted cell"));
}

TEST_F(Draft, ReadsNoPenceAsPounds) {
  drafted("symbol,Price (GBP),close\nAAA,1,1\n");
  EXPECT_THAT(read("symbol,Price (GBP)\n,GBp\nAAA,1050\nBBB,5\n"), HasSubstr("the unit 'GBp'"));
  EXPECT_EQ(read("symbol,Price (GBP)\n,GBP\nAAA,10\nBBB,5\n"), "AAA 10  / BBB 5 ");
  EXPECT_THAT(read("symbol,close (GBX/share)\nAAA,1050\n"), HasSubstr("no field"));
}

TEST_F(Draft, TakesNoUnitThatIsNotKnownToBeTheFeeds) {
  const auto in = [](std::string_view unit) { return fmt::format("symbol,x\n-,{}\nAAA,1\nBBB,2\n", unit); };
  declare(R"("type": "int")");
  for (const char* unit : {"pence", "öre", "GBX", "(Tsd.)", "lots", "%"})
    EXPECT_THAT(read(in(unit)), AllOf(HasSubstr("line 2"), HasSubstr("--unit"))) << unit;
  for (const char* unit : {"USD", "$", "(shares)", "-"}) EXPECT_EQ(read(in(unit)), "AAA 1 / BBB 2") << unit;
  EXPECT_EQ(read(in("öre"), {.units = {"x=öre"}}), "AAA 1 / BBB 2");
  EXPECT_THAT(read("Prices in pence\nsymbol,x\nAAA,1\n"), HasSubstr("--unit 'pence'"));
  EXPECT_EQ(drafted(in("GBp")), "AAA 1 / BBB 2");
  EXPECT_THAT(read(in("GBP")), HasSubstr("the feed has 'GBp'"));
  EXPECT_EQ(drafted("Prices in pence\nsymbol,x\nAAA,1\nBBB,2\n"), "AAA 1 / BBB 2");
  EXPECT_THAT(read("symbol,x\nAAA,1\nAll prices are in GBP\n"), HasSubstr("the feed has 'pence'"));
}

TEST_F(Draft, DoubtsARememberedMarkBetweenTabs) {
  drafted("symbol\tx\tn\nAAA\t1.234,567\t1\n");
  EXPECT_THAT(read("symbol\tx\tn\nAAA\t1.230\t1\n"), HasSubstr("--decimal-mark"));
  EXPECT_THAT(read("symbol\tx\tn\nAAA\t1\t1,000\n"), HasSubstr("--decimal-mark"));
  EXPECT_EQ(read("symbol\tx\tn\nAAA\t1.230\t1\nBBB\t1,5\t1\n"), "AAA 1230.000 1 / BBB 1.500 1");
}

TEST_F(Draft, SeesTimesInAnotherUnitBesideOddOnes) {
  declare(R"("type": "timestamp")");
  EXPECT_THAT(read("symbol,x\nA,1899763200\nB,0\n"), HasSubstr("--date-format seconds"));
  EXPECT_THAT(read("symbol,x\nA,20300315120000\n"), HasSubstr("%H%M%S"));
  EXPECT_THAT(read("symbol,x\nA,20300315\nB,99991231\n"), HasSubstr("%Y%m%d"));
  EXPECT_THAT(read("symbol,x\nA,2030-03-14\nB,2030-03-15\nC,1899763200\n"),
              HasSubstr("--date-format seconds"));
  declare(R"("type": "timestamp")", R"(, "import": {"date_format": ["x=milliseconds"]})");
  EXPECT_THAT(read("symbol,x\nA,1740486400\n"), HasSubstr("--date-format seconds"));
  EXPECT_EQ(read("symbol,x\nA,1740486400\n", {.date_formats = {"x=milliseconds"}}), "A 1740486400000000");
}

TEST_F(Draft, KeepsApartColumnsThatDifferOnlyInDecoration) {
  drafted("symbol,Price (USD),Price\nAAA,1,2\n");
  EXPECT_EQ(read("symbol,Price(USD)\nAAA,3\n"), "AAA 3 ");
  drafted("symbol,Close,Close (USD)\nAAA,1,2\n", {.ignored_columns = {"Close"}});
  EXPECT_EQ(read("symbol,Close (USD)\nAAA,3\n"), "AAA 3");
  drafted("symbol,B,b\nAAA,1,2\n", {.ignored_columns = {"B"}});
  EXPECT_EQ(read("symbol,b\nAAA,3\n"), "AAA 3");
}

TEST_F(Draft, TakesNoFirstRecordForAPartOfTheHeader) {
  drafted("flag,symbol,close\nH,AAA,1\n,BBB,2\n", {.no_value = {"SUSP"}});
  EXPECT_EQ(read("flag,symbol,close\n,CCC,SUSP\n,AAA,1\n,BBB,2\n"), "AAA  1 / BBB  2 / CCC  ");
  const std::vector<std::string> names{"symbol", "sedol"};
  drafted("AAA,0100\nBBB,0101\n", {.column_names = names});
  EXPECT_EQ(read("AAA,PENDING\nBBB,0101\nCCC,0102\n",
                 {.column_names = names, .is_listed = [](std::string_view key) { return key == "AAA"; }}),
            "AAA 'PENDING' / BBB '0101' / CCC '0102'");
}

TEST_F(Draft, TakesNoSparseRecordForARememberedFooter) {
  const std::string table = "symbol,open,high,close\nAAA,1,2,3\nBBB,1,2,3\n";
  drafted(table + "Copyright X\n", {.footer_rows = 1});
  EXPECT_THAT(read(table + "ZZZ,,,9\n"), HasSubstr("line 4 reads like a record"));
  EXPECT_EQ(read(table + "T,2,,\n"), "AAA 1 2 3 / BBB 1 2 3");
  EXPECT_EQ(drafted("symbol,bid,ask\nAAA,1,3\nBBB,1,3\nT,2,\n", {.footer_rows = 1}), "AAA 1 3 / BBB 1 3");
}

TEST_F(Draft, SeesWhatJoiningCuttingOrASpreadsheetHasDone) {
  const std::string part = "\xEF\xBB\xBFsymbol,name\n";
  EXPECT_EQ(drafted(part + "AAA,Alpha\n" + part + "BBB,Beta\n"), "AAA 'Alpha' / BBB 'Beta'");
  EXPECT_THAT(read("symbol,name\nAAA,Al" + std::string(9, '\0')), HasSubstr("zero byte"));
  EXPECT_THAT(read("symbol,name\n9.28E+112,Visa\n"), HasSubstr("spreadsheet"));
}

TEST_F(Draft, DoubtsARowThatAloneHasACellTooMany) {
  const std::string start = "symbol,close,dividend\nAAA,950,1\nBBB,940,\n";
  drafted(start);
  EXPECT_THAT(read(start + "CCC,1,010,\n"), AllOf(HasSubstr("line 4"), HasSubstr("--trust-file")));
  EXPECT_EQ(read("symbol,close,dividend\nAAA,950,1,\nBBB,940,,\n"), "AAA 950 1 / BBB 940 ");
}

TEST_F(Draft, ReadsNoUtf8InARememberedEncoding) {
  EXPECT_EQ(drafted("symbol,name\nNESN,Nestl\xE9\n", {.encoding = "cp1252"}), "NESN 'Nestlé'");
  EXPECT_THAT(read("symbol,name\nNESN,Nestlé\n"), HasSubstr("--encoding utf-8"));
  EXPECT_EQ(read("symbol,name\nNESN,Nestlé\n", {.encoding = "utf-8"}), "NESN 'Nestlé'");
  EXPECT_EQ(read("symbol,name\nNESN,Nestle\n"), "NESN 'Nestle'");
}

TEST_F(Draft, ReadsNoTimeThatHasLostAZeroAsAnother) {
  declare(R"("type": "timestamp")", R"(, "import": {"date_format": ["%Y%m%d %H%M%S", "%d%m%Y"]})");
  for (const std::string cell : {"19700101 13005", "1031971"})
    EXPECT_THAT(read("symbol,x\nA," + cell), HasSubstr("fits no --date-format")) << cell;
  EXPECT_EQ(read("symbol,x\nA,19700101 013005\nB,19700101 93005"), "A 5405000000000 / B 34205000000000");
}

TEST_F(Draft, TakesNoAmbiguousNumberForProofOfTheRememberedMark) {
  drafted("symbol;x\nAAA;1.234,567\n");
  EXPECT_THAT(read("symbol,x\nAAA,\"2,500\"\n"), HasSubstr("--decimal-mark"));
  EXPECT_EQ(read("symbol,x\nAAA,\"2,500\"\nBBB,\"1,5\"\n"), "AAA 2.500 / BBB 1.500");
}

TEST_F(Draft, TakesNoKeyWithoutValuesForATitle) {
  for (const std::string key : {"ABRpA", "NIFTY BANK"})
    EXPECT_THAT(drafted("symbol,bid\nAAA,1\n" + key + ",\nBBB,2\n"),
                AllOf(HasSubstr("line 3"), HasSubstr("--keep-line 3")));
  const std::string file = "symbol,bid\nAAA,1\nEnergy,\nBBB,2\n";
  EXPECT_EQ(drafted(file), "AAA 1 / BBB 2");
  EXPECT_EQ(read(file, {.is_listed = [](std::string_view key) { return key == "Energy"; }}),
            "AAA 1 / BBB 2 / Energy ");
}

TEST_F(Draft, SeesRowsBetweenStrayQuotes) {
  EXPECT_THAT(drafted("symbol,name,bid\nAAA,\",1\nBBB,Beta,2\nCCC,\",3\n"),
              HasSubstr("line 2: a quoted cell"));
  EXPECT_EQ(drafted("symbol,name,bid\nAAA,\"Alpha,\nInc\",1\n"), "AAA 'Alpha,\nInc' 1");
}

TEST_F(Draft, PutsAFilesOwnHeaderAboveRememberedNames) {
  drafted("AAA,1,2\nBBB,3,4\n", {.column_names = {"symbol", "bid", "ask"}});
  EXPECT_EQ(read("CCC,5,6\n"), "CCC 5 6");
  EXPECT_EQ(read("symbol,ask,bid\nCCC,6,5\n"), "CCC 5 6");
  for (const char* header : {"symbol,high,low", "Ticker,High,Low", "symbol,2024,2025"})
    EXPECT_THAT(read(std::string(header) + "\nCCC,9,1\n"), HasSubstr("has no")) << header;
  drafted("Name,Buy,Sell\nAAA,1,2\n", {.column_names = {"symbol", "bid", "ask"}});
  EXPECT_EQ(read("NAME,BUY,SELL\nCCC,5,6\n"), "CCC 5 6");
  EXPECT_THAT(read("Name,Sell,Buy\nCCC,6,5\n"), HasSubstr("has no"));
}

TEST_F(Draft, TellsUnitsApartByTheirCase) {
  for (const auto& [field, column] : {std::pair<const char*, const char*>{"Price (GBP)", "Price (GBp)"},
                                      {"Price (GBp)", "PRICE (GBP)"},
                                      {"price_GBP", "price_GBp"},
                                      {"Price", "Price (ZAc)"},
                                      {"Size (M)", "Size (m)"}}) {
    drafted(fmt::format("symbol,{}\nAAA,1\n", field));
    EXPECT_THAT(read(fmt::format("symbol,{}\nAAA,100\n", column)), HasSubstr("no field")) << column;
  }
  drafted("symbol,Price (GBP)\nAAA,1\n");
  EXPECT_EQ(read("symbol,price (gbp)\nAAA,2\n"), "AAA 2");
}

TEST_F(Draft, RemembersTheOptionsForColumnsThatTheFirstFileLacks) {
  drafted("symbol;lot;last\nAAA;1;2,5\n", {.no_value = {"last=0"}});
  schema.import = read_records(saved("symbol,lot\nAAA,1\n"), schema).options;
  EXPECT_EQ(read("symbol;lot;last\nAAA;1;0\nBBB;1;1,5\n"), "AAA 1  / BBB 1 1.5");
}

TEST_F(Draft, DoubtsARememberedMarkThatTheFileDoesNotUse) {
  EXPECT_EQ(drafted("symbol;x\nAAA;1.234,567\n"), "AAA 1234.567");
  EXPECT_EQ(read("symbol;x\nAAA;1.234\n"), "AAA 1234.000");
  EXPECT_THAT(read("symbol,x\nAAA,1.234\n"), HasSubstr("--decimal-mark"));
  EXPECT_EQ(read("symbol,x\nAAA,1.234\n", {.decimal_mark = '.'}), "AAA 1.234");
  EXPECT_EQ(drafted("symbol,x\nAAA,\"1,234.567\"\n"), "AAA 1234.567");
  EXPECT_THAT(read("symbol;x\nAAA;1,234\n"), HasSubstr("--decimal-mark"));
}

TEST_F(Draft, ChecksEveryRememberedOption) {
  for (const char* option :
       {R"("utc_offset": "India")", R"("date_format": ["x=dd/mm"])", R"("encoding": "none")"}) {
    declare(R"("type": "int")", fmt::format(R"(, "import": {{{}}})", option));
    EXPECT_THROW(check_saved_options(schema), InputError) << option;
  }
}

TEST_F(Draft, StoresOptionsInTheSchemaAndLeavesOtherSchemasAsTheyWere) {
  for (const char* more : {"", R"(, "import": {"trim": true})"}) {
    declare(R"("type": "int")", more);
    Bytes bytes;
    Writer out(bytes);
    write_schema(out, schema);
    Reader in(bytes);
    EXPECT_EQ(read_schema(in), schema);
    EXPECT_EQ(bytes[0], schema.import.empty() ? 1 : 2);
  }
}

}  // namespace
}  // namespace kestrel::importer
