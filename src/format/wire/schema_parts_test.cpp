#include "format/wire/schema_parts.h"

#include <gtest/gtest.h>

namespace kestrel::wire {
namespace {

Schema schema_of_shares(const std::string& follows, const std::string& further_rules) {
  return schema_from_json(R"({"key": "symbol", "groups": [["last", "at"], ["phase"]], "fields": [
    {"name": "symbol", "type": "text"}, {"name": "last", "type": "int"}, {"name": "phase", "type": "text"},
    {"name": "at", "type": "timestamp")" +
                          follows + R"(}], "valuation": {"price": "last")" + further_rules + "}}");
}

TEST(AiredSchema, HasWhatEarlierTerminalsDoNotKnowOnlyAfterItsEnd) {
  const std::string further = R"(, "identifiers": ["phase"], "price_time": "at")";
  const SchemaPart aired = whole_schema(schema_of_shares(R"(, "follows": ["last"])", further));
  EXPECT_EQ(SchemaCollector().take(aired), schema_of_shares("", further));

  const Bytes plain = whole_schema(schema_of_shares("", "")).bytes;
  Bytes start = aired.bytes;
  start.resize(plain.size());
  EXPECT_EQ(start, plain);
}

TEST(AiredSchema, IsTakenWithoutTheFurtherRulesOfALaterRelease) {
  SchemaPart aired = whole_schema(schema_of_shares("", ""));
  Writer(aired.bytes).text(R"({"colour": "phase", "price_time": "at"})");
  aired.size = static_cast<std::uint32_t>(aired.bytes.size());
  EXPECT_EQ(SchemaCollector().take(aired), schema_of_shares("", R"(, "price_time": "at")"));
}

TEST(AiredSchema, NamesTheOfferedReleasesOnlyAfterAllThatEarlierTerminalsRead) {
  for (const char* rules : {R"({"price":"last"})", ""}) {
    Schema schema = schema_of_shares("", "");
    schema.valuation = rules;
    schema.releases = "[1]";
    schema.withdrawn_releases = "[2]";
    Bytes stored;
    Writer out(stored);
    write_schema(out, schema);
    Reader from_disk(stored);
    EXPECT_EQ(read_schema(from_disk), schema);

    const SchemaPart aired = whole_schema(schema);
    const Schema heard = SchemaCollector().take(aired).value();
    EXPECT_EQ(heard.releases + heard.withdrawn_releases, "[1]");
    Reader earlier(aired.bytes);
    const Schema known = read_schema(earlier);
    EXPECT_EQ(known.releases, "");
    EXPECT_EQ(known.valuation, *rules == '\0' ? "{}" : rules);
    EXPECT_EQ(earlier.text(), "{}");
  }
}

}  // namespace
}  // namespace kestrel::wire
