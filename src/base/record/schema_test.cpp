#include "base/record/schema.h"

#include <gmock/gmock.h>

namespace kestrel {
inline namespace record {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kJson =
    R"({"key": "id", "groups": [["bid", "id"]], "valuation": {"price": ["bid"]},
  "fields": [{"name": "bid", "type": "decimal", "scale": 2, "round": true}, {"name": "id", "type": "int"},
             {"name": "blob", "type": "bytes", "scale": null, "width": 9}]})";

std::int64_t cents(std::string_view text, bool rounds = false) {
  return std::get<std::int64_t>(parse_value({"bid", FieldType::kDecimal, 2, rounds}, text));
}

TEST(Schema, PutsTheKeyFirstAsText) {
  const Schema schema = schema_from_json(kJson);
  EXPECT_EQ(schema.fields, (std::vector<Field>{{"id", FieldType::kText},
                                               {"bid", FieldType::kDecimal, 2, true},
                                               {"blob", FieldType::kBytes, 0, false, 9}}));
  EXPECT_EQ(schema.valuation, R"({"price":["bid"]})");
}

TEST(Schema, SurvivesBothFormsAndNoticesTruncation) {
  const Schema schema = schema_from_json(kJson);
  EXPECT_EQ(schema_from_json(schema_to_json(schema)), schema);
  Bytes bytes;
  Writer out(bytes);
  write_schema(out, schema);
  Reader whole(bytes);
  EXPECT_EQ(read_schema(whole), schema);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    Reader part(ByteView(bytes).first(size));
    EXPECT_THROW(read_schema(part), FormatError);
  }
}

TEST(Schema, NamesWhatIsWrong) {
  const std::string start = R"({"key": "k", "fields": [{"name": "k", "type": "text"}, )";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"name": "a", "type": "float"}]})", "must be one of"},
      {R"({"name": "a", "type": "decimal"}]})", "the scale of field 'a'"},
      {R"({"name": "k", "type": "text"}]})", "two fields are named 'k'"},
      {R"({"name": "a", "type": "int"}], "groups": [["b"]]})", "not a field"},
      {R"({"name": "a", "type": "int"}], "groups": [["a"], ["a"]]})", "twice"},
      {std::string(1000, '['), "nested"},
      {"", "not JSON"}};
  for (const auto& each : cases) {
    EXPECT_THAT([&] { schema_from_json(start + each.first); },
                ThrowsMessage<InputError>(HasSubstr(each.second)));
  }
}

TEST(Values, DecimalsAreExact) {
  EXPECT_EQ(cents("1.5"), 150);
  EXPECT_EQ(cents("-.05"), -5);
  EXPECT_EQ(cents("+12.3400"), 1234);
  EXPECT_EQ(cents("1234E-2"), 1234);
  EXPECT_EQ(cents("1.2e3"), 120000);
  EXPECT_EQ(cents("0e99999999999999999999"), 0);
  EXPECT_EQ(cents("92233720368547758.07"), INT64_MAX);
  EXPECT_EQ(cents("-92233720368547758.08"), INT64_MIN);
  for (const char* bad :
       {"1.001", "1e-3", "92233720368547758.08", "1e30", ".", "-", "1e", "1,5", " 1", "nan"}) {
    EXPECT_THROW(cents(bad), InputError) << bad;
  }
}

TEST(Values, RoundingIsHalfToEven) {
  EXPECT_EQ(cents("0.125", true), 12);
  EXPECT_EQ(cents("0.135", true), 14);
  EXPECT_EQ(cents("-0.12501", true), -13);
  EXPECT_EQ(cents("9e-4", true), 0);
  EXPECT_EQ(cents("9e-3", true), 1);
  EXPECT_THROW(cents("92233720368547758.079", true), InputError);
}

TEST(Values, FormatAsTheyParse) {
  const Field price{"bid", FieldType::kDecimal, 2};
  for (const char* text : {"", "0.00", "-0.05", "0.50", "123.45", "-92233720368547758.08"}) {
    EXPECT_EQ(format_value(price, parse_value(price, text)), text);
  }
  const Field blob{"blob", FieldType::kBytes};
  EXPECT_EQ(parse_value(blob, "00fF"), Value(std::string("\0\xff", 2)));
  EXPECT_EQ(format_value(blob, parse_value(blob, "00fF")), "00ff");
  EXPECT_THROW(parse_value(blob, "abc"), InputError);
  EXPECT_THROW(parse_value({"name", FieldType::kText}, "caf\xe9"), InputError);
}

}  // namespace
}  // namespace record
}  // namespace kestrel
