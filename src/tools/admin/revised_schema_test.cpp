#include "tools/admin/revised_schema.h"

#include <gmock/gmock.h>

#include "base/record/valued_fields.h"

namespace kestrel::admin {
namespace {

using testing::HasSubstr;

std::string schema_text(int scale, const std::string& rest) {
  return R"({"key": "k", "fields": [{"name": "k", "type": "text"}, {"name": "name", "type": "text"},
             {"name": "bid", "type": "int"}, {"name": "last", "type": "decimal", "scale": )" +
         std::to_string(scale) + "}], " + rest + "}";
}

Schema live() {
  const std::string rest = R"("groups": [["bid", "last"]], "valuation": {"price": "last"},
                              "import": {"trim": true})";
  return extended_schema(schema_from_json(schema_text(2, rest)), {{"close", FieldType::kInt}});
}

std::string refusal(const std::string& json) {
  try {
    revised_schema(live(), json);
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

TEST(RevisedSchema, ChangesOnlyWhatTheFileNames) {
  Schema wanted = live();
  EXPECT_EQ(revised_schema(live(), schema_to_json(live())), wanted);
  wanted.valuation = R"({"price":"close"})";
  EXPECT_EQ(revised_schema(live(), R"({"valuation": {"price": "close"}})"), wanted);
  wanted.import.clear();
  EXPECT_EQ(revised_schema(live(), schema_text(2, R"("valuation": {"price": "close"}, "import": null)")),
            wanted);
}

TEST(RevisedSchema, RefusesRulesAndOptionsThatCouldNotBeUsed) {
  EXPECT_THAT(refusal(R"({"valuation": {"price": "name"}})"), HasSubstr("not one of the feed's numbers"));
  EXPECT_THAT(refusal(R"({"valuation": {"price": "bid", "curency": "name"}})"), HasSubstr("'curency'"));
  EXPECT_THAT(refusal(R"({"import": {"seperator": ";"}})"), HasSubstr("'seperator' is not an option"));
  EXPECT_THAT(refusal(R"({"price": "bid"})"), HasSubstr("neither"));
  EXPECT_THAT(refusal("[1]"), HasSubstr("must be a JSON object"));
  EXPECT_THAT(refusal("{"), HasSubstr("not JSON"));
}

TEST(RevisedSchema, TakesTheFileWhoseGroupsCreateRearranged) {
  const std::string file = schema_text(
      2, R"("groups": [["bid"], ["last", "name"]], "valuation": {"price": "last", "name": "name"})");
  const Schema created = with_valued_groups(schema_from_json(file));
  ASSERT_NE(created, schema_from_json(file));
  EXPECT_EQ(revised_schema(created, file), created);
}

TEST(RevisedSchema, RefusesANewScaleOrGrouping) {
  EXPECT_THAT(refusal(schema_text(4, R"("import": {})")), HasSubstr("the field 'last' is not as the feed"));
  EXPECT_THAT(refusal(schema_text(2, R"("import": {}, "groups": [["last"]])")), HasSubstr("group 1 is not"));
}

}  // namespace
}  // namespace kestrel::admin
