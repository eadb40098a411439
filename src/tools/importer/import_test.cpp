#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/os/scratch_folder.h"
#include "base/record/time_spelling.h"
#include "tools/importer/draft_schema.h"
#include "tools/importer/read_records.h"

namespace kestrel::importer {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::int64_t kSecond = 1'000'000'000;
constexpr std::int64_t kFirstOfFebruary2024 = 1'706'745'600 * kSecond;

struct Import : testing::Test {
  std::filesystem::path saved(std::string_view text) const {
    std::ofstream(folder.path() / "file.csv", std::ios::binary) << text;
    return folder.path() / "file.csv";
  }

  /// The records, one after another, or the refusal.
  std::string read(std::string_view text, const ImportOptions& options = {}) const {
    try {
      const ImportedFile imported = read_records(saved(text), schema, options);
      std::string all;
      for (std::size_t at = 0; at < imported.records.size(); ++at) {
        const Row row = imported.records.row(at);
        for (std::size_t field = 0; field < row.size(); ++field)
          all += format_value(schema.fields[field], row[field]) + "/";
      }
      return all;
    } catch (const InputError& error) {
      return error.what();
    }
  }

  os::ScratchFolder folder;
  Schema schema = schema_from_json(R"({"key": "id", "fields": [{"name": "id", "type": "text"},
      {"name": "bid", "type": "decimal", "scale": 2}, {"name": "name", "type": "text"},
      {"name": "at", "type": "timestamp"}]})");
};

TEST_F(Import, GivesTheSameRecordsHoweverTheFileWasSaved) {
  for (const char* text : {"id,bid,name\nb,2,\na,1.5,x y\n", "\xEF\xBB\xBFname;ID;Bid\r\nx y;a;1.5\r\n;b;2",
                           "Prices,,\nid,of a fund,\n\nid,bid,name,\na,1.5,x y,\nid,bid,name\nb,2,,\n,,\n",
                           "id, bid, name\na, 1.5, x y\nb, 2, \n", ",id,bid,name\n0,a,1.5,x y\n1,b,2,\n"}) {
    EXPECT_EQ(read(text), "a/1.50/x y//b/2.00///") << text;
  }
}

TEST_F(Import, NamesBadRowsAndRepeatedKeysByLine) {
  const std::string bad = "id,bid\na,1\nb,N/A\n\nc,\"1,5\"\nd,1.234\n,1\ne\nf,2\n";
  EXPECT_THAT(read(bad), AllOf(HasSubstr("bad rows (5)"), HasSubstr("line 3: field 'bid': 'N/A'"),
                               HasSubstr("--no-value"), HasSubstr("line 5"), HasSubstr("--decimal-mark"),
                               HasSubstr("line 7: the key is empty"), HasSubstr("line 8: the row")));
  EXPECT_EQ(read(bad, {.max_bad_rows = 5}), "a/1.00///f/2.00///");
  const std::string repeats = "id,bid\na,1\nb,2\na,3\n";
  EXPECT_THAT(read(repeats), HasSubstr("line 4: 'a' is also on line 2"));
  EXPECT_EQ(read(repeats, {.repeated_keys = RepeatedKeys::kKeepFirst}), "a/1.00///b/2.00///");
  EXPECT_EQ(read(repeats, {.repeated_keys = RepeatedKeys::kKeepLast}), "a/3.00///b/2.00///");
}

TEST_F(Import, NeverDropsAColumnOrGuessesADate) {
  EXPECT_THAT(read("id,ask\na,1\n"), HasSubstr("no field for the columns 'ask'"));
  EXPECT_THAT(read("a,1\n"), HasSubstr("no column 'id'"));
  EXPECT_THAT(read("id,at\na,01/02/2024\n"), HasSubstr("--date-format"));
  EXPECT_THAT(read("id,at\na,1.7E+18\n"), HasSubstr("line 2"));
  EXPECT_THAT(read("id,at\na,01/02/2024\n", {.date_formats = {"%d/%m/%Y", "%m/%d/%Y"}}),
              HasSubstr("fits two"));
  EXPECT_THAT(read("id,name\na,caf\xE9\n"), HasSubstr("--encoding"));
  EXPECT_EQ(read("id,name\na,caf\xE9\n", {.encoding = "cp1252"}), "a//café//");
}

TEST_F(Import, RefusesWhatParsesButCannotBeMeant) {
  EXPECT_THAT(read("id,bid\na,1\nb,2\nTotal,3\n"), HasSubstr("line 4 is the total"));
  EXPECT_EQ(read("id,bid\na,1\nTOTAL,3\n"), "TOTAL/3.00///a/1.00///");
  EXPECT_THAT(read("id,at\na,45323\n"), HasSubstr("day numbers"));
  EXPECT_THAT(read("id,at\na,1706745600\n"), HasSubstr("--date-format seconds"));
  EXPECT_EQ(read("id,at\na,45323\n", {.date_formats = {"nanoseconds"}}), "a///45323/");
}

TEST_F(Import, FollowsItsOptions) {
  EXPECT_EQ(read("X NA 1.234,5 0 20240201 ?\nY 0 0,00 NA NA ?\nTotal\n",
                 {.separator = ' ',
                  .column_names = {"venue", "code", "bid", "name", "at", "extra"},
                  .ignored_columns = {"extra"},
                  .footer_rows = 1,
                  .key_columns = {"venue", "code"},
                  .no_value = {"NA", "bid=0,00"},
                  .date_formats = {"at=%Y%m%d"},
                  .decimal_mark = ','}),
            fmt::format("X:NA/1234.50/0/{}/Y:0////", kFirstOfFebruary2024));
}

TEST_F(Import, DraftsTypesThatLoseNothing) {
  const std::filesystem::path file = saved(
      "size,code,name,price,noise,day,us_day,none\n"
      "1,007,a,1.50,0.9997799999999999,2024-02-01,01/02/2024,\n"
      "2,007,b,2,1.1e-05,2024-02-01T10:00:00Z,01/02/2024,\n");
  const DraftedSchema draft = draft_schema(file, {});
  std::vector<std::string> fields;
  for (const Field& it : draft.schema.fields) {
    fields.push_back(
        fmt::format("{} {} {}{}", it.name, type_name(it.type), it.scale, it.rounds ? " rounds" : ""));
  }
  EXPECT_THAT(fields,
              ElementsAre("name text 0", "size int 0", "code text 0", "price decimal 2",
                          "noise decimal 9 rounds", "day timestamp 0", "us_day text 0", "none text 0"));
  EXPECT_THAT(draft.notes, testing::Contains(HasSubstr("--date-format")));
  EXPECT_EQ(read_records(file, schema_from_json(schema_to_json(draft.schema))).records.size(), 2);
}

TEST(Spelling, NoPartOfATimeIsMisread) {
  const TimeSpelling spelling({"%d/%m/%Y %H:%M %p"}, "Z");
  EXPECT_EQ(TimeSpelling({"%F %X %p"}, "Z").read("2025-02-24 03:30:00 PM"),
            spelling.read("2025-02-24T15:30"));
  EXPECT_EQ(TimeSpelling({"%F %-H:%M %p"}, "Z").read("2025-02-24 3:30 PM"),
            spelling.read("2025-02-24T15:30"));
  EXPECT_THROW(TimeSpelling({"%F %-I:%M"}, "Z"), InputError);
  constexpr std::int64_t kHour = 3600 * kSecond;
  EXPECT_EQ(spelling.read("01/02/2024 03:00 PM"), kFirstOfFebruary2024 + 15 * kHour);
  EXPECT_EQ(spelling.read("01/02/2024 15:00 PM"), kFirstOfFebruary2024 + 15 * kHour);
  EXPECT_EQ(spelling.read("01/02/2024 12:00 AM"), kFirstOfFebruary2024);
  EXPECT_EQ(spelling.read("2024-01-31T23:59:60Z"), kFirstOfFebruary2024);
  for (const char* bad : {"01/02/2024 15:00 AM", "2024-02-01T15:30.5Z", "2024-02-01T15:30:61Z",
                          "2024-02-01T15:30:60Z", "2024-02-01T15:30:00+99:00"})
    EXPECT_EQ(spelling.read(bad), std::nullopt) << bad;
  for (const char* bad : {"%F %I:%M", "%F %H:%M.%f"})
    EXPECT_THROW(TimeSpelling({bad}, "Z"), InputError) << bad;
  EXPECT_THROW(TimeSpelling({}, "+99:00"), InputError);
}

TEST(Spelling, TimesAreExact) {
  const TimeSpelling india({"%d-%b-%Y %I:%M:%S.%f %p", "seconds"}, "+05:30");
  EXPECT_EQ(india.read("01-FEB-2024 05:30:00.25 PM"), kFirstOfFebruary2024 + 43'200 * kSecond + kSecond / 4);
  EXPECT_EQ(india.read("1706745600.000000001"), kFirstOfFebruary2024 + 1);
  EXPECT_EQ(india.read("2024-02-01 05:30"), kFirstOfFebruary2024);
  EXPECT_EQ(india.read("2024-01-31T23:00:00.5-01:00"), kFirstOfFebruary2024 + kSecond / 2);
  for (const char* bad : {"2023-02-29", "9999-12-31", "2024-02-01x", "2024-02-01T25:00"}) {
    EXPECT_EQ(india.read(bad), std::nullopt) << bad;
  }
  EXPECT_THROW(TimeSpelling({"dd/mm/yyyy"}, "Z"), InputError);
}

}  // namespace
}  // namespace kestrel::importer
