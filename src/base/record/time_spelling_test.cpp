#include "base/record/time_spelling.h"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

constexpr std::int64_t kNanosecondsInSecond = 1'000'000'000;
constexpr std::int64_t kFirstOfFebruary2024 = 1'706'745'600 * kNanosecondsInSecond;

TEST(Spelling, NoTimeThatHasLostAZeroOrFitsTwoFormatsIsRead) {
  const TimeSpelling spelling({"%Y%m%d %H%M%S", "%d%m%Y"}, "Z");
  for (const char* cell : {"19700101 13005", "1031971"}) EXPECT_EQ(spelling.read(cell), std::nullopt) << cell;
  EXPECT_EQ(spelling.read("19700101 013005"), 5405 * kNanosecondsInSecond);
  EXPECT_EQ(spelling.read("19700101 93005"), 34205 * kNanosecondsInSecond);
  EXPECT_THROW(std::ignore = TimeSpelling({"%d/%m/%Y", "%m/%d/%Y"}, "Z").read("01/02/2024"), InputError);
}

TEST(Spelling, NoPartOfATimeIsMisread) {
  const TimeSpelling spelling({"%d/%m/%Y %H:%M %p"}, "Z");
  EXPECT_EQ(TimeSpelling({"%F %X %p"}, "Z").read("2025-02-24 03:30:00 PM"),
            spelling.read("2025-02-24T15:30"));
  EXPECT_EQ(TimeSpelling({"%F %-H:%M %p"}, "Z").read("2025-02-24 3:30 PM"),
            spelling.read("2025-02-24T15:30"));
  EXPECT_THROW(TimeSpelling({"%F %-I:%M"}, "Z"), InputError);
  constexpr std::int64_t kHour = 3600 * kNanosecondsInSecond;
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
  EXPECT_EQ(india.read("01-FEB-2024 05:30:00.25 PM"),
            kFirstOfFebruary2024 + 43'200 * kNanosecondsInSecond + kNanosecondsInSecond / 4);
  EXPECT_EQ(india.read("1706745600.000000001"), kFirstOfFebruary2024 + 1);
  EXPECT_EQ(india.read("2024-02-01 05:30"), kFirstOfFebruary2024);
  EXPECT_EQ(india.read("2024-01-31T23:00:00.5-01:00"), kFirstOfFebruary2024 + kNanosecondsInSecond / 2);
  for (const char* bad : {"2023-02-29", "9999-12-31", "2024-02-01x", "2024-02-01T25:00"}) {
    EXPECT_EQ(india.read(bad), std::nullopt) << bad;
  }
  EXPECT_THROW(TimeSpelling({"dd/mm/yyyy"}, "Z"), InputError);
}

TEST(Spelling, NoNumberOfAnotherUnitIsPublishedAsNanoseconds) {
  const Schema schema{.fields = {{"key"}, {"at", FieldType::kTimestamp}, {"count", FieldType::kInt}}};
  for (const char* number : {"20270110", "46397", "1799573400", "1799573400000", "1799573400000000",
                             "1.7995734e9", "+20270110093000", "20270110093000123", "-86400"}) {
    EXPECT_THAT([&] { parse_published_value(schema, 1, number); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("ISO 8601")))
        << number;
    const Value count = parse_published_value(schema, 2, number);
    EXPECT_EQ(parse_published_value(schema, 1, format_published_value(schema.fields[1], count)), count);
  }
  for (const char* number : {"0", "1799573400000000000", "-315619200000000000", ""})
    EXPECT_EQ(format_published_value(schema.fields[1], parse_published_value(schema, 1, number)), number);
}

}  // namespace
}  // namespace kestrel
