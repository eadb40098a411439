// Files that can be read in two ways, and their ordinary neighbours.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/os/scratch_folder.h"
#include "expected_failure.h"
#include "tools/importer/draft_schema.h"
#include "tools/importer/read_records.h"

namespace kestrel::importer {
namespace {

using testing::AllOf;
using testing::HasSubstr;

struct TwoReadings : testing::Test {
  std::filesystem::path saved(std::string_view text) const {
    std::ofstream(folder.path() / "file.csv", std::ios::binary) << text;
    return folder.path() / "file.csv";
  }

  /// The records, each ending with a slash, or else the refusal.
  std::string read(std::string_view text, const ImportOptions& options = {}) const {
    try {
      const ImportedFile imported = read_records(saved(text), schema, options);
      std::string all;
      for (std::size_t at = 0; at < imported.records.size(); ++at) {
        const Row row = imported.records.row(at);
        for (std::size_t field = 0; field < row.size(); ++field)
          all += format_value(schema.fields[field], row[field]) + (field + 1 < row.size() ? "~" : "/");
      }
      return all;
    } catch (const InputError& error) {
      return error.what();
    }
  }

  /// Drafts a schema with the options, and reads the file without them.
  std::string drafted(std::string_view text, const ImportOptions& options = {}) {
    try {
      schema = draft_schema(saved(text), options).schema;
    } catch (const InputError& error) {
      return error.what();
    }
    return read(text);
  }

  static ImportOptions listing(const std::string& key) {
    return {.is_listed = [key](std::string_view it) { return it == key; }};
  }

  os::ScratchFolder folder;
  Schema schema;
  const ImportOptions two_columns{.column_names = {"symbol", "x"}};
};

TEST_F(TwoReadings, OfTheSeparatorAreRefused) {
  for (const char* text :
       {"AAA;164,65\nBBB;2,10\n", "AAA;1,5;1,6\nBBB;2,5;2,6\n", "AAA\t1,164\nBBB\t2,290\n",
        "AAA|1,5\nBBB|2,5\n", "AAA\t1,164,000\nBBB\t2,290,000\n", "Symbol;Kurs, EUR\nAAA;1,5\nBBB;2,5\n",
        "AAA|$1,164\nBBB|$2,290\n", "Kurse, heute\nAAA;1,5\nBBB;2,5\n", "AAA;Alpha, Inc\nBBB;Beta, Inc\n"})
    EXPECT_THAT(drafted(text), HasSubstr("give --separator")) << text;
  EXPECT_EQ(drafted("AAA;164,65\nBBB;2,10\n", {.separator = ';'}), "AAA~164.65/BBB~2.10/");
}

TEST_F(TwoReadings, OfTheSeparatorAreNotSeenInKeysQuotesOrPadding) {
  EXPECT_EQ(drafted("EQ|AAA,1.5\nEQ|BBB,2\n", two_columns), "EQ|AAA~1.5/EQ|BBB~2.0/");
  EXPECT_EQ(drafted("symbol,x\nFO|35001,50\nFO|35002,25\n"), "FO|35001~50/FO|35002~25/");
  EXPECT_EQ(drafted("AAA,\t1\nBBB,\t2\n", two_columns), "AAA~1/BBB~2/");
  EXPECT_EQ(drafted("AAA,\"a;b\"\nBBB,\"c;d\"\n", two_columns), "AAA~a;b/BBB~c;d/");
  EXPECT_EQ(drafted("symbol;x\nAAA;1,5\nBBB;2,5\n"), "AAA~1.5/BBB~2.5/");
}

TEST_F(TwoReadings, OfAKeyThatStartsLikeALabelDropNoRecord) {
  const std::string start = "symbol,price,dividend\nAAA,1,2\nBBB,3,4\n";
  EXPECT_THAT(drafted(start + "ON    250321C00040000,5,\nSUM   250321P00040000,6,\n"),
              HasSubstr("/ON    250321C00040000~5~/SUM   250321P00040000~6~/"));
  for (const std::string key : {"SUM 26", "NOTE 2030", "LAST 100", "TOTAL 2030"}) {
    EXPECT_THAT(read(start + key + ",5,\n"), AllOf(HasSubstr("line 4"), HasSubstr("--keep-line"))) << key;
    EXPECT_THAT(read(start + key + ",5,\n", listing(key)), HasSubstr("/" + key + "~5~/")) << key;
  }
  EXPECT_THAT(read(start + "Series A:,5,6\n"), HasSubstr("--keep-line"));
  EXPECT_THAT(read(start + "Last,5,\n", listing("Last")), HasSubstr("/Last~5~/"));
  for (const char* end : {"Total,4,6", "Total:,4,6", "Sum,,6", "Total 2 items,,6", "Prepared by:,Desk,Two"})
    EXPECT_EQ(read(start + end), "AAA~1~2/BBB~3~4/") << end;
}

TEST_F(TwoReadings, OfATrailerWhoseLabelIsAListedKeyOverwriteNoRecord) {
  const std::string start = "symbol,name,close,volume\nAAA,Alpha,1,5\nBBB,Beta,3,4\n";
  drafted(start);
  for (const std::string key : {"TRL", "END", "EOF", "COUNT"}) {
    for (const char* rest : {",2,,\n", ",,,2\n"})
      EXPECT_THAT(read(start + key + rest, listing(key)), HasSubstr("--keep-line")) << key << rest;
    EXPECT_THAT(read(start + key + ",,7,\n", listing(key)), HasSubstr("/" + key + "~~7~/"));
    EXPECT_THAT(read(start + key + ",Firm,7,2\n", listing(key)), HasSubstr("/" + key + "~Firm~7~2/"));
  }
}

TEST_F(TwoReadings, OfANameThatEndsLikeALabelDropNoRecord) {
  const std::string start = "name,symbol,price,size\nAlpha Inc,AAA,1,2\nBeta Inc,BBB,3,4\n";
  EXPECT_THAT(drafted(start + "ETF: World,CCC,5,6\n"), HasSubstr("/CCC~ETF: World~5~6/"));
  for (const char* row : {"Series A:,CCC,5,6", "Most active:,CCC,5,6"})
    EXPECT_THAT(read(start + row, listing("CCC")), AllOf(HasSubstr("line 4"), HasSubstr("--keep-line")))
        << row;
  EXPECT_THAT(read(start + "Series A:,CCC,5,6\n", {.all_rows = true}), HasSubstr("/CCC~Series A:~5~6/"));
  for (const char* row : {"ETF: World Index,AAB,,", "Benchmark:,AAB,,"})
    EXPECT_THAT(read(start + row, listing("AAB")), AllOf(HasSubstr("line 4"), HasSubstr("--keep-line")))
        << row;
  for (const char* end : {"Total:,,4,6", "Created:,2025-02-24,,", "Prepared by:,Desk,,", "Records:,2,,"})
    EXPECT_EQ(read(start + end), "AAA~Alpha Inc~1~2/BBB~Beta Inc~3~4/") << end;
}

TEST_F(TwoReadings, OfACommentWithAKeyMakeNoRecordOfIt) {
  const std::string start = "name,symbol,price,size\nAlpha Inc,AAA,1,2\nBeta Inc,BBB,3,4\n";
  EXPECT_THAT(drafted(start + "# Most active,CCC,5,6\nDelta Inc,DDD,7,8\n"),
              AllOf(HasSubstr("line 4"), HasSubstr("--keep-line")));
}

TEST_F(TwoReadings, OfJoinedFilesPutNoValueInAnotherField) {
  const std::string text = "symbol,name,currency\nAAA,Alpha,USD\nBBB,Beta,USD\n";
  drafted(text);
  for (const char* header : {"symbol,currency,name\n", "symbol,sector,country\n"})
    EXPECT_THAT(read(text + header + "CCC,EUR,Gamma\n"), HasSubstr("line 4")) << header;
  EXPECT_THAT(read(text + "symbol,currency,name\nCCC,EUR,Gamma\n", {.all_rows = true}), HasSubstr("line 4"));
  const std::string numbers = "symbol,bid,ask\nAAA,1,2\nBBB,3,4\n";
  drafted(numbers);
  for (const char* header : {"symbol,ask,bid\n", "Ticker,Offer,Buy\n", "\nsymbol,ask,bid\n"}) {
    EXPECT_EQ(read(numbers + header + "CCC,6,5\nsymbol,bid,ask\nDDD,7,8\n", {.max_bad_rows = 5}),
              "AAA~1~2/BBB~3~4/DDD~7~8/")
        << header;
  }
  EXPECT_EQ(read(numbers + "TGX,halted,halted\nDDD,7,8\n", {.max_bad_rows = 1}), "AAA~1~2/BBB~3~4/DDD~7~8/");
}

TEST_F(TwoReadings, OfTheFirstRowAreRefusedUnlessItNamesAKey) {
  const std::string rest = "7203,Toyota\n7267,Honda\n";
  const std::string records = "7203~Toyota/7267~Honda/";
  EXPECT_THAT(drafted("TOPIX,Index fund\n" + rest, two_columns),
              AllOf(HasSubstr("--keep-line"), HasSubstr("--trust-file")));
  ImportOptions options = two_columns;
  options.trusted = true;
  EXPECT_EQ(drafted("Wertpapier,Firma\n" + rest, options), records);
  options.all_rows = true;
  EXPECT_EQ(drafted("TOPIX,Index fund\n" + rest, options), records + "TOPIX~Index fund/");
  EXPECT_EQ(drafted("Code,Company\n" + rest, two_columns), records);
  EXPECT_EQ(drafted("Ticker,Company\nAAA,Alpha\nBBB,Beta\n", two_columns), "AAA~Alpha/BBB~Beta/");
  EXPECT_EQ(drafted("KEY,KeyCorp\nAAA,Alpha\n", two_columns), "AAA~Alpha/KEY~KeyCorp/");
  for (const std::string header : {"Wertpapier,Kurs\n", "SYM,PX\n"})
    EXPECT_EQ(drafted(header + "AAA,1\nBBB,2\n", two_columns), "AAA~1/BBB~2/") << header;
  EXPECT_THAT(drafted("CCC,halted\nAAA,1\nBBB,2\n", two_columns), HasSubstr("line 1"));
}

TEST_F(TwoReadings, OfAMarkAreNotSettledByAList) {
  for (const char* text : {"symbol,x,y\nAAA,10.125,\"1,2\"\n", "symbol\tx\ty\nAAA\t10.125\t1,2\n"})
    EXPECT_THAT(drafted(text), HasSubstr("--decimal-mark")) << text;
  EXPECT_EQ(drafted("symbol,x,y\nAAA,10.125,\"1.000,5\"\n"), "AAA~10125~1000.5/");
  EXPECT_EQ(drafted("symbol\tx\ty\nAAA\t10.125\t3,05\n"), "AAA~10125~3.05/");
}

TEST_F(TwoReadings, OfAScaledColumnFillNoField) {
  drafted("symbol,cap\nAAA,1\n");
  for (const char* unit : {"USD m", "mln", "B", "in EUR bn", "US$ m", "kEUR", "TEUR", "Rs. Cr", "10^6"})
    EXPECT_THAT(read(fmt::format("symbol,cap ({})\nAAA,2\n", unit)), HasSubstr("no field")) << unit;
  for (const char* remark : {"USD", "MXN", "in EUR", "RMB", "class B", "THB", "HKD", "adjusted"})
    EXPECT_EQ(read(fmt::format("symbol,cap ({})\nAAA,2\n", remark)), "AAA~2/") << remark;
}

TEST_F(TwoReadings, OfDatesAsARememberedUnitAreRefused) {
  for (const std::string unit : {"seconds", "milliseconds"}) {
    drafted("symbol,t\nAAA,1740441600\n", {.date_formats = {unit}});
    EXPECT_THAT(read("symbol,t\nAAA,20250301\n"), HasSubstr("%Y%m%d")) << unit;
    EXPECT_THAT(read("symbol,t\nAAA,45713\n"), HasSubstr("day numbers")) << unit;
    EXPECT_THAT(read("symbol,t\nAAA,45713\n", {.date_formats = {unit}}), HasSubstr("AAA~45713000")) << unit;
  }
  EXPECT_EQ(read("symbol,t\nAAA,20259999\n"), "AAA~20259999000000/");
}

TEST_F(TwoReadings, OfAFormatWithPartsThatWouldBeLostAreRefused) {
  for (const char* format :
       {"%Y-W%V-%u", "%Y-%W", "%Y-%M-%d", "%Y-%m-%d %H:%m", "%Y-%m %H:%M", "%Y-%m-%d %M"})
    EXPECT_THAT(drafted("symbol,t\nAAA,1\n", {.date_formats = {format}}), HasSubstr("the date format"))
        << format;
  for (const auto& [format, cell] : {std::pair<const char*, const char*>{"%Y-%m", "1970-02"},
                                     {"%a %d %b %Y", "Sun 01 Feb 1970"},
                                     {"%Y-%j", "1970-032"},
                                     {"%Y-%U-%w", "1970-05-0"},
                                     {"%F %T", "1970-02-01 00:00:00"}}) {
    EXPECT_EQ(drafted(fmt::format("symbol,t\nAAA,{}\n", cell), {.date_formats = {format}}),
              "AAA~2678400000000000/")
        << format;
  }
}

TEST_F(TwoReadings, OfADateAreSettledByTheFormatThatIsGiven) {
  for (const std::string remembered : {"", "t="}) {
    drafted("symbol,t\nAAA,01/02/1970\n", {.date_formats = {remembered + "%d/%m/%Y"}});
    for (const std::string given : {"", "t=", "T="}) {
      const ImportOptions options{.date_formats = {given + "%m/%d/%Y"}};
      EXPECT_EQ(read("symbol,t\nAAA,02/01/1970\n", options), "AAA~2678400000000000/") << remembered << given;
      EXPECT_THAT(read("symbol,t\nAAA,14/03/1970\n", options), HasSubstr("fits no")) << remembered << given;
    }
  }
}

TEST_F(TwoReadings, OfAKeyThatLacksARememberedPartAreRefused) {
  drafted("symbol,n\nX,1\n");
  schema.import = R"({"key": ["symbol", "exchange"]})";
  EXPECT_EQ(read("symbol,exchange,n\nX,N,5\n"), "X:N~5/");
  EXPECT_THAT(read("symbol,n\nX,9\n"), AllOf(HasSubstr("'exchange'"), HasSubstr("--key")));
  EXPECT_EQ(read("symbol,n\nX,9\n", {.key_columns = {"symbol"}}), "X~9/");
  EXPECT_EQ(read("symbol,n\nX:N,9\nY,1\n", listing("Y")), "X:N~9/Y~1/");
}

TEST_F(TwoReadings, OfAnUnlistedKeyThatIsALabelDropNoRecord) {
  const std::string start = "symbol,name,price,dividend\nAAA,ALPHA,1.5,2\nBBB,BETA,3.5,4\n";
  const std::string text = start + "Total,TOTALENERGIES,55.1,\n";
  const std::string others = drafted(start);
  ASSERT_EQ(others, "AAA~ALPHA~1.5~2/BBB~BETA~3.5~4/");
  EXPECT_NE(drafted(text), others) << "passed over as a total";
}

TEST_F(TwoReadings, OfATotalWithWordsNeedNoOptionIfTheRecordsBearItOut) {
  const std::string start = "symbol,name,currency,size\nAAA,Alpha,USD,20\nBBB,Beta,EUR,40\n";
  const std::string records = drafted(start);
  for (const char* end : {"Total,All shares,,60", "Total,,USD,20", "Count,All shares,,2", "Note,Delayed,,"})
    EXPECT_EQ(read(start + end), records) << end;
  EXPECT_THAT(read(start + "Total,TotalEnergies,EUR,55"),
              AllOf(HasSubstr("line 4"), HasSubstr("--keep-line")));
}

TEST_F(TwoReadings, OfAnUnknownHeaderAboveTextMakeNoRecordOfIt) {
  EXPECT_THAT(drafted("Sym,Descr\nAAA,Alpha\nBBB,Beta\n", two_columns), testing::Not(HasSubstr("Sym~")));
}

TEST_F(TwoReadings, OfMillionsInAnotherLanguageFillNoField) {
  ASSERT_EQ(drafted("symbol,cap\nAAA,1\n"), "AAA~1/");
  for (const std::string word : {"miljoner", "miljard kr", "Milliarden", "milioni", "millones", "milhões"})
    EXPECT_THAT(read("symbol,cap (" + word + ")\nAAA,2\n"), HasSubstr("no field")) << word;
  EXPECT_EQ(read("symbol,cap (Milano)\nAAA,2\n"), "AAA~2/");
}

TEST_F(TwoReadings, OfAnUnknownWordForAScaleFillNoField) {
  ASSERT_EQ(drafted("symbol,cap\nAAA,1\n"), "AAA~1/");
  expect_failure("as decoration", [&] {
    EXPECT_NE(read("symbol,cap (juta)\nAAA,2\n"), "AAA~2/") << "millions were taken as decoration";
  });
}

TEST_F(TwoReadings, OfAHarmlessRemarkInBracketsNeedNoOption) {
  drafted("symbol,close\nAAA,1\n");
  for (const std::string remark : {"HK$", "kr", "Euro", "pcs", "#", "No. of shares", "24 Feb 2025", "NYSE"})
    EXPECT_EQ(read("symbol,close (" + remark + ")\nAAA,2\n"), "AAA~2/") << remark;
}

TEST_F(TwoReadings, OfAMarkAreSettledByAFeeOrACoupon) {
  EXPECT_EQ(drafted("fund;nav;fee\nAAA;101.234;0.20\n"), "AAA~101.234~0.20/");
  EXPECT_EQ(drafted("bond\tprice\tcoupon\nAAA\t95.125\t4.25\n"), "AAA~95.125~4.25/");
  EXPECT_THAT(drafted("symbol;volume;time\nAAA;164.655;9.30\n"), HasSubstr("--decimal-mark"));
}

TEST_F(TwoReadings, OfATotalOrASourceWithWordsNeedNoOption) {
  const std::string start = "symbol,name,close,size\nAAA,Alpha,1.5,20\nBBB,Beta,3.5,40\n";
  const std::string records = drafted(start);
  for (const char* end :
       {"Total,All Markets,,99999", "Total,Total Market,,99999", "Source,Bloomberg,2025-02-24,"})
    EXPECT_EQ(read(start + end + "\n"), records) << end;
}

TEST_F(TwoReadings, OfOneRowAreSettledForThatRowAlone) {
  drafted("symbol,close,size\nAAA,1.5,2\nBBB,3.5,4\n");
  const std::string text =
      "symbol,close,size\nAAA,1.5,2\nBBB,3.5,4\nNOTE 2030,5.5,\nFile Creation Time: 18:01,,\n";
  EXPECT_THAT(read(text), HasSubstr("--keep-line 4"));
  EXPECT_EQ(read(text, {.kept_lines = {4}}), "AAA~1.5~2/BBB~3.5~4/NOTE 2030~5.5~/");
}

TEST_F(TwoReadings, OfAMarkAreSettledByAPriceThatIsNoTimeOrByItsOwnColumn) {
  EXPECT_EQ(drafted("symbol;x;y\nAAA;164.655;17.30\nBBB;1.250;17.75\n"),
            "AAA~164.655~17.30/BBB~1.250~17.75/");
  EXPECT_THAT(read("symbol;x;y\nAAA;164.655;17.30\n"), HasSubstr("--decimal-mark"));
  EXPECT_EQ(read("symbol;x\nAAA;164.655\nBBB;17.30\n"), "AAA~164.655~/BBB~17.300~/");
  EXPECT_EQ(drafted("symbol,x,y\nAAA,164.655,17.30\n"), "AAA~164.655~17.30/");
}

TEST_F(TwoReadings, OfAMarkAreNotSettledByATimeBetweenSemicolons) {
  ASSERT_THAT(drafted("symbol;volume\nAAA;164.655\n"), HasSubstr("--decimal-mark"));
  EXPECT_THAT(drafted("symbol;volume;time\nAAA;164.655;17.30\n"), testing::Not(HasSubstr("~164.655~")));
}

TEST_F(TwoReadings, OfACountWithAWordUnderATickerLikeLabelMakeNoRecordOfIt) {
  EXPECT_THAT(drafted("symbol,name,close\nAAA,Alpha,1\nBBB,Beta,3\nEND,2 records,\n"),
              testing::Not(HasSubstr("END~")));
}

TEST_F(TwoReadings, OfARowOfTextWithTwoColumnsNamesRefuseNoRecord) {
  const std::string start = "symbol,name,type,sector,currency,index\nAAA,Alpha,Equity,Energy,USD,SPX\n";
  drafted(start);
  expect_failure("another table's header", [&] {
    EXPECT_THAT(read(start + "DXY,US Dollar Index,Index,Currency,USD,\n"), HasSubstr("/DXY~"));
  });
}

TEST_F(TwoReadings, OfAnUnknownHeaderAboveNumbersNeedNoOption) {
  expect_failure("--trust-file", [&] {
    EXPECT_EQ(drafted("RIC,Close Price,Shares\nAAA,1.5,2\nBBB,3.5,4\n",
                      {.column_names = {"symbol", "close", "volume"}}),
              "AAA~1.5~2/BBB~3.5~4/");
  });
}

TEST_F(TwoReadings, OfASeparatorThatTheHeaderLacksNeedNoOption) {
  expect_failure("give --separator",
                 [&] { EXPECT_EQ(drafted("code,tiers\n7201,1;2\n7202,2;3\n"), "7201~1;2/7202~2;3/"); });
}

TEST_F(TwoReadings, OfACountInBracketsNeedNoOption) {
  EXPECT_EQ(drafted("symbol,x\nAAA,1\nBBB,2\n(2 rows)\n"), "AAA~1/BBB~2/");
  EXPECT_THAT(read("symbol,x\nAAA,1\nBBB,2\n(3 rows)\n"), HasSubstr("cut short"));
}

}  // namespace
}  // namespace kestrel::importer
