// Trailers and remarks whose labels are listed keys, and the ordinary rows that are most like them.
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

constexpr std::string_view kLoaded = "loaded";

struct OddRow : testing::Test {
  std::filesystem::path saved(std::string_view text) const {
    std::ofstream(folder.path() / "file.csv", std::ios::binary) << text;
    return folder.path() / "file.csv";
  }

  /// `layout` has places for a key, a name, a price and a volume.
  std::string row(std::string_view key, int number) const {
    return fmt::format(fmt::runtime(layout), key, fmt::format("{} Holdings", key),
                       fmt::format("{}.25", 100 + number * number), 1000 + 70 * number) +
           "\n";
  }

  /// Makes `table` of 20 records, and a feed that lists a few more.
  void list(std::string_view header, std::string_view row_layout) {
    layout = row_layout;
    table = fmt::format("{}\n", header);
    for (int number = 0; number < 20; ++number)
      table += row(fmt::format("U{}", static_cast<char>('A' + number)), number);
    std::string all = table;
    for (const char* key : {"TRL", "END", "T", "AVG", "ZZ"}) all += row(key, 7);
    schema = draft_schema(saved(all), {}).schema;
    feed = read_records(saved(all), schema).records;
  }

  std::string read(const std::string& end, const ImportOptions& options = {}) const {
    try {
      read_records(saved(table + end + "\n"), schema, options);
      return std::string(kLoaded);
    } catch (const InputError& error) {
      return error.what();
    }
  }

  std::string load(const std::string& end, ImportOptions options = {}) const {
    options.listed_record = [&](std::string_view key) -> std::optional<Row> {
      for (std::size_t at = 0; at < feed.size(); ++at) {
        if (feed.key(at) == key) return feed.row(at);
      }
      return std::nullopt;
    };
    options.is_listed = [&](std::string_view key) { return options.listed_record(key).has_value(); };
    return read(end, options);
  }

  static auto is_refused() { return AllOf(HasSubstr("line 22"), HasSubstr("--keep-line 22")); }

  os::ScratchFolder folder;
  std::string layout;
  std::string table;
  Schema schema;
  RecordSet feed;
};

TEST_F(OddRow, ThatIsATrailerOverwritesNoNamedRecord) {
  list("symbol,name,close,volume", "{},{},{},{}");
  for (const char* end : {"TRL,21,,", "TRL,000020,,", "END,OF FILE,,", "T,20,,", "T,Slut,,",
                          "AVG,,149.5,1500", "END,,,", "T,20250224,,20", "T,20,,\nNIL,,,"}) {
    EXPECT_THAT(load(end), is_refused()) << end;
    EXPECT_EQ(load(end, {.all_rows = true}), kLoaded) << end;
  }
  EXPECT_EQ(load("T,20,,", {.footer_rows = 1}), kLoaded);
}

TEST_F(OddRow, ThatIsATrailerOverwritesNoRecordOfNumbers) {
  list("symbol,close,volume", "{0},{2},{3}");
  for (const char* end : {"T,20,", "T,,21", "T,7,", "END,,", "AVG,223.75,1665", "ZZ,4475.00,33300"})
    EXPECT_THAT(load(end), is_refused()) << end;
  for (const char* end : {"T,,", "T,150.5,", "ZZ,,1500", "ZZ,14.9,9000", "NEW,,"})
    EXPECT_EQ(load(end), kLoaded) << end;
}

TEST_F(OddRow, ThatIsATrailerPutsNoFigureAmongWords) {
  list("symbol,status,close,volume", "{0},Active,{2},{3}");
  EXPECT_THAT(load("T,7,,"), is_refused());
}

TEST_F(OddRow, ThatIsARemarkOverwritesNoRecord) {
  list("name,symbol,close,volume", "{1},{0},{2},{3}");
  for (const std::string remark : {"#Most active", "* Most active", "Most active: today"}) {
    EXPECT_THAT(load(remark + ",ZZ,149.25,88000"), is_refused()) << remark;
    EXPECT_THAT(load(remark + ",T,149.25,88000\n" + row("ZZ", 7)), is_refused()) << remark;
  }
  EXPECT_THAT(load("Most active,T,149.25,88000"), is_refused());
}

TEST_F(OddRow, ThatIsARemarkWithOnlyOneSignOverwritesNoRecord) {
  list("name,symbol,close,volume", "{1},{0},{2},{3}");
  expect_failure("as a new name", [&] {
    EXPECT_NE(load("Most active,ZZ,149.25,1500"), kLoaded) << "the remark was taken as a new name";
  });
}

TEST_F(OddRow, ThatIsATrailerMakesNoRecordAndOutranksNoEarlierRow) {
  list("symbol,name,close,volume", "{},{},{},{}");
  for (const char* end : {"TRL,21,,", "END,OF FILE,,", "T,000020,,", "X,20 records,,"})
    EXPECT_THAT(read(end), is_refused()) << end;
  EXPECT_THAT(read("UA,Slut,,", {.repeated_keys = RepeatedKeys::kKeepLast}), is_refused());
}

TEST_F(OddRow, IsNoneThatIsOnlySparseNewOrRenamed) {
  list("symbol,name,close,volume", "{},{},{},{}");
  for (const char* end : {"END,END Holdings,,", "T,T Holdings,,20", "ZZ,Zeta plc,149.5,1200", "NEW,New plc,,",
                          "NEW,Fund 21,,", "NEW,,5.25,", "NEW,,,"})
    EXPECT_EQ(load(end), kLoaded) << end;
  list("symbol,status,close,volume", "{0},Active,{2},{3}");
  for (const char* end : {"T,Halted,,", "END,Active,,20"}) EXPECT_EQ(load(end), kLoaded) << end;
}

TEST_F(OddRow, IsNoneThatHasAPriceAndNoVolume) {
  list("symbol,name,close,volume", "{},{},{},{}");
  for (const char* end : {"ZZ,Zeta plc,149.5,", "ZZ,Zeta plc,1492.5,120", "NOTE,FiscalNote,1.25,"})
    EXPECT_EQ(load(end), kLoaded) << end;
  list("symbol,close,volume", "{0},{2},{3}");
  for (const char* end : {"ZZ,37.31,", "T,37.31,900", "DATA,12.50,"}) EXPECT_EQ(load(end), kLoaded) << end;
  list("symbol,close,change,volume", "{0},{2},+{2}%,{3}");
  for (const char* end : {"ZZ,149.25,unch,", "ZZ,149.00,-,", "ZZ,,Halted,"})
    EXPECT_EQ(load(end), kLoaded) << end;
}

TEST_F(OddRow, IsNoneWhoseSourceHasNoNameForItToday) {
  list("symbol,name,close,volume", "{},{},{},{}");
  for (const std::string name : {"#N/A", "#N/A Invalid Security", "888", "**T Holdings"})
    EXPECT_EQ(load("T," + name + ",149.25,900\n" + row("ZZ", 7)), kLoaded) << name;
  for (const char* end : {"ZZ,N/A,,", "ZZ,,,", "NEW,#N/A,,"}) EXPECT_EQ(load(end), kLoaded) << end;
}

TEST_F(OddRow, IsNoneWhosePriceOnlyEqualsTheCount) {
  list("symbol,close", "{0},{2}");
  EXPECT_EQ(read("ZZZ,21.00"), kLoaded);
}

TEST_F(OddRow, IsNoneThatHasTwoSignsByChance) {
  list("symbol,name,close,volume", "{},{},{},{}");
  for (const std::string& end :
       {std::string("NEW,New plc,21.00,"), "T,Funds: Growth,149.25,900\n" + row("ZZ", 7)})
    expect_failure("may be a trailer or a remark", [&] { EXPECT_EQ(load(end), kLoaded); });
}

TEST_F(OddRow, IsNoneThatLosesItsNameAtItsUsualPrice) {
  list("symbol,name,close,volume", "{},{},{},{}");
  EXPECT_EQ(load("ZZ,,150.25,900"), kLoaded);
  EXPECT_EQ(load("ZZ,,150.25,900\n" + row("ZZZ", 7)), kLoaded);
  EXPECT_THAT(load("ZZ,,900.25,900"), is_refused());
}

TEST_F(OddRow, AboveRecordsIsNotCalledAFooter) {
  list("symbol,name,close,volume", "{},{},{},{}");
  EXPECT_THAT(load("Subtotaal,,,33300\nT,T Holdings,149.5,\nZZ,ZZ Holdings,149.5,"),
              AllOf(is_refused(), testing::Not(HasSubstr("--footer-rows"))));
  EXPECT_THAT(load("Subtotaal,,,33300"), HasSubstr("--footer-rows"));
}

TEST_F(OddRow, ThatIsATrailerUnderAnUnknownWordMakesNoRecord) {
  list("symbol,name,close,volume", "{},{},{},{}");
  for (const char* end : {"Median,,171.25,1600", "Max,,461.25,2330\nMin,,100.25,1000", "Totale,,,20000000",
                          "合计,,,20000000", "Итого,,,20000000"})
    EXPECT_THAT(load(end), is_refused()) << end;
  for (const char* end : {"Nifty,Nifty Index,171.25,1600", "ZZpA,,171.25,1600", "NEW,,,"})
    EXPECT_EQ(load(end), kLoaded) << end;
}

TEST_F(OddRow, IsToldFromKeysInAnotherScript) {
  list("symbol,name,close,volume", "{},{},{},{}");
  EXPECT_EQ(load("币安人生USDT,Binance Life,,"), kLoaded);
  table += row("贵州茅台", 5);
  EXPECT_EQ(load("中国平安,Ping An,,"), kLoaded);
  EXPECT_THAT(load("Median,,171.25,1600"), HasSubstr("--keep-line 23"));
}

TEST_F(OddRow, IsNoneInAnotherScriptAmongSuchKeysWithLatinCapitals) {
  list("symbol,name,close,volume", "{},{},{},{}");
  table += row("万科A", 5) + row("京东方A", 6);
  EXPECT_EQ(load("贵州茅台,Moutai,12.5,100"), kLoaded);
  expect_failure("--keep-line", [&] { EXPECT_EQ(load("贵州茅台,Moutai,,"), kLoaded); });
}

TEST_F(OddRow, ThatIsCommentedOutMakesNoRecord) {
  list("symbol,name,close,volume", "{},{},{},{}");
  const std::string end = "#UA,UA Holdings,100.25,1000";
  const auto is_comment = AllOf(HasSubstr("commented out"), HasSubstr("--keep-line 22"));
  EXPECT_THAT(load(end), is_comment);
  EXPECT_THAT(read(end + "\n" + row("ZZ", 7)), is_comment);
  EXPECT_EQ(load(end, {.kept_lines = {22}}), kLoaded);
  std::string many;
  for (const char* key : {"#NEW", "#TRL", "#END", "##T", "#AVG", "#ZZ"}) many += row(key, 7);
  EXPECT_THAT(load(many), AllOf(HasSubstr("commented out"), HasSubstr("--keep-line 23")));
  table = "symbol,name,close,volume\n";
  EXPECT_THAT(load(end), HasSubstr("commented out"));
}

TEST_F(OddRow, IsNoneWhoseSourceHasKeysThatStartLikeAComment) {
  list("symbol,name,close,volume", "{},{},{},{}");
  EXPECT_EQ(load("#N/A,Unknown,100.25,1000"), kLoaded);
  std::string own;
  for (const char* key : {"#A", "#B", "#C", "#D", "#E", "#F"}) own += row(key, 7);
  EXPECT_EQ(load(own), kLoaded) << "many such keys, which the feed has in neither form";
  feed = read_records(saved(table + own), schema).records;
  EXPECT_EQ(load(row("#A", 7) + row("#NEW", 8)), kLoaded) << "the feed has one of them";
  list("symbol,name,close,volume", "#{},{},{},{}");
  const std::string throughout = table;
  list("symbol,name,close,volume", "{},{},{},{}");
  table = throughout;
  EXPECT_EQ(load(""), kLoaded) << "every key has the mark";
  list("name,symbol,close,volume", "{1},{0},{2},{3}");
  EXPECT_EQ(load("Unit One,#1,100.25,1000", {.key_columns = {"symbol"}}), kLoaded) << "no row starts with it";
}

TEST_F(OddRow, IsNoneThatIsRenamedAndHasNoPriceOrIsOutOfOrder) {
  list("symbol,name,close,volume", "{},{},{},{}");
  for (const char* end : {"ZZ,ZZ Holdings (Delisted),,", "T,Tau plc,149.25,900"})
    expect_failure("may be a trailer or a remark", [&] { EXPECT_EQ(load(end), kLoaded); });
}

TEST_F(OddRow, ThatIsKeptLetsNoOtherRowIn) {
  list("symbol,name,close,volume", "{},{},{},{}");
  EXPECT_THAT(load("ZZ,Zeta plc,,"), is_refused());
  EXPECT_EQ(load("ZZ,Zeta plc,,", {.kept_lines = {22}}), kLoaded);
  EXPECT_THAT(load("ZZ,Zeta plc,,\nEND,OF FILE,,", {.kept_lines = {22}}), HasSubstr("--keep-line 23"));
}

}  // namespace
}  // namespace kestrel::importer
