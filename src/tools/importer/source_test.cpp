#include "tools/importer/source.h"

#include <gmock/gmock.h>

namespace kestrel::importer {
namespace {

using testing::HasSubstr;

constexpr std::string_view kEveryMember = R"(name = "nse.fo"
role = "lists"
foreign_prefixes = ["FX:"]
expires = "Expiry"
deletes = { column = "Action", cell = "D" }
key = { columns = ["Symbol", "Expiry"], joiner = "", pattern = "[A-Z\\.]+.*" }
repeated_keys = "last"
separator = "\t"
encoding = "cp1252"
trim = true
decimal_mark = ","
apostrophe_thousands = true
utc_offset = "+05:30"
has_header = false
nothing_steady = true
above = [
  "Börse \"X\" <date>",
]
between = [
  "Bonds",
]
below = []
columns = [
  { header = "Symbol" },
  { header = "Action", line_breaks = true },
  { header = "Expiry", field = "expiry", steady = true, date_formats = ["%d.%m.%Y"] },
  { header = "Close", field = "close", sign = "€", exponents = true, no_value = ["0", "-"] },
]
)";

Schema schema_with_expiry(std::string_view type) {
  return schema_from_json(
      R"({"key": "id", "fields": [{"name": "id", "type": "text"}, {"name": "close", "type": "int"},
      {"name": "expiry", "type": ")" +
      std::string(type) + R"("}]})");
}

TEST(SourceToml, IsPrintedAsItIsRead) {
  const Source source = parse_source(kEveryMember, "a.toml");
  EXPECT_EQ(source_to_toml(source), kEveryMember);
  const Schema schema = schema_with_expiry("timestamp");
  check_source(source, schema);
  EXPECT_EQ(expiry_field(source, schema), 2);
  EXPECT_THAT(steady_fields(source, schema), testing::ElementsAre(2));
  EXPECT_THROW(check_source(source, schema_with_expiry("text")), InputError);
}

TEST(SourceToml, KeepsAnyText) {
  const Source source{.name = "a", .key = {{"\x01\x7F\\\n'😀"}}, .columns = {{"\x01\x7F\\\n'😀"}}};
  EXPECT_EQ(parse_source(source_to_toml(source), "a.toml"), source);
}

TEST(SourceToml, NamesWhatIsWrong) {
  const std::string name = "name = 'a'\n";
  const std::string key = name + "key = { columns = ['id'], pattern = '.+' }\n";
  const std::string columns =
      "columns = [{ header = 'id' }, { header = 'a', field = 'a' }, { header = 'b', field = 'b' }]\n";
  const std::vector<std::pair<std::string, std::string>> faults = {
      {key + columns + "grace = 3", "no such setting"},
      {key + columns + "role = 'list'", R"("lists" or "updates")"},
      {key + columns + "foreign_prefixes = ['']", "cannot be empty"},
      {key + columns + "expires = 'day'", "no column 'day'"},
      {key + columns + "role = 'updates'\ndeletes = { column = 'a', cell = 'D' }", "cannot have deletes"},
      {name + columns + "key = { columns = ['id'] }\nhas_header = false", "must have a pattern"},
      {name + columns + "key = { columns = ['id'], pattern = '[' }", "no regular expression"},
      {name + columns, "the key has no columns"},
      {key + "columns = [{ header = 'id', field = 'a' }, { header = 'b', field = 'a' }]", "the same field"},
      {"name = 'a b'\n" + columns, "cannot name a source"}};
  for (const auto& [toml, problem] : faults) {
    EXPECT_THAT([&text = toml] { parse_source(text, "a.toml"); },
                testing::ThrowsMessage<InputError>(testing::AllOf(HasSubstr("a.toml"), HasSubstr(problem))));
  }
}

}  // namespace
}  // namespace kestrel::importer
