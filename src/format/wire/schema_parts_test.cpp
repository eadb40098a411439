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

}  // namespace
}  // namespace kestrel::wire
