// The text that people write: a schema, settings, a value or a table, as the first byte chooses.
#include "base/csv/row_reader.h"
#include "server/store/test_support.h"
#include "tests/fuzz/fuzz_target.h"
#include "tools/admin/settings_text.h"

namespace kestrel::fuzz {
namespace {

void try_value(std::string_view text) {
  using enum FieldType;
  const std::array<Field, 6> fields{{{"a", kDecimal, 4},
                                     {"b", kDecimal, 2, true},
                                     {"c", kInt},
                                     {"d", kTimestamp},
                                     {"e", kText},
                                     {"f", kBytes}}};
  if (text.empty()) return;
  const Field& field = fields[static_cast<unsigned char>(text[0]) % fields.size()];
  const Value value = parse_value(field, text.substr(1));
  insist(parse_value(field, format_value(field, value)) == value,
         "a value changes when it is written and read");
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  for (const std::string& text : {"0" + schema_to_json(store_testing::quote_schema()),
                                  "1" + admin::feed_settings_text({.publishers = {"desk"}}),
                                  std::string("20-12.50e-1"), std::string("21.005"), std::string("250aff"),
                                  std::string("3symbol;name\r\nA;\"x \"\"y\"\"\n\"\r\n")}) {
    inputs.emplace_back(text.begin(), text.end());
  }
  return inputs;
}

void try_input(ByteView input) {
  Reader in(input);
  const int kind = in.fixed<std::uint8_t>() % 4;
  const std::string_view text = as_text(in.rest());
  if (kind == 0) {
    const Schema schema = schema_from_json(text);
    insist(schema_from_json(schema_to_json(schema)).fields == schema.fields,
           "a schema changes when it is written and read");
  } else if (kind == 1) {
    settings::parse_feed_settings(text, "feed.toml");
  } else if (kind == 2) {
    try_value(text);
  } else {
    for (csv::RowReader rows(csv::whole_text(std::string(text))); rows.next() != nullptr;) {
    }
  }
}

}  // namespace kestrel::fuzz
