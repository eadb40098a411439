#include "base/record/channel_table.h"

#include <gtest/gtest.h>

#include "base/record/schema.h"

namespace kestrel {
namespace {

Schema schema_with_channels(const std::string& channels) {
  return schema_from_json(
      R"({"key": "k", "fields": [{"name": "k", "type": "text"}, {"name": "v", "type": "int"}], "channels": )" +
      channels + "}");
}

Schema three_channels() {
  return schema_with_channels(R"([{"name": "options", "prefixes": ["O:"]}, {"name": "shares"},
                                  {"name": "index", "prefixes": ["O:SPX", "I:"]}])");
}

TEST(ChannelTable, TheLongestPrefixWinsAndTheChannelWithoutOneTakesTheRest) {
  const ChannelTable table = three_channels().channels;
  const KeyRouter router(table);
  const auto name_for = [&](std::string_view key) { return table.name(router.channel_of(key)); };
  EXPECT_EQ(table.find("shares"), kRestChannel);
  for (const char* key : {"", "A", "O", "O;", "\xff"}) EXPECT_EQ(name_for(key), "shares") << key;
  for (const char* key : {"O:", "O:SP", "O:SPY", "O:\xff"}) EXPECT_EQ(name_for(key), "options") << key;
  for (const char* key : {"I:DJ", "O:SPX", "O:SPXW"}) EXPECT_EQ(name_for(key), "index") << key;
}

TEST(ChannelTable, ARangeIsCutIntoRunsThatCoverIt) {
  const ChannelTable table = three_channels().channels;
  const KeyRouter router(table);
  const std::vector<KeyRun> wanted{{{"O:S", "O:SPX"}, 1}, {{"O:SPX", "O:SPY"}, 2}, {{"O:SPY", "O:T"}, 1}};
  EXPECT_EQ(router.runs(range_of_prefix("O:S")), wanted);
  EXPECT_EQ(router.runs().size(), 7U);
  EXPECT_TRUE(router.runs({"B", "B"}).empty());
  EXPECT_EQ(table.names_of(router.channels_of(range_of_prefix("O:"))), "options, index");
}

TEST(ChannelTable, ARouteHoldsFromItsVersionOfTheSchemaAndNotWhileItFills) {
  ChannelTable table = three_channels().channels;
  table.names.emplace_back("later");
  table.routes.push_back({"I:", 3, 5});
  table.routes.push_back({"F:", 3, KeyRoute::kFilling});
  EXPECT_EQ(KeyRouter(table, 4).channel_of("I:DJ"), 2);
  EXPECT_EQ(KeyRouter(table, 5).channel_of("I:DJ"), 3);
  EXPECT_EQ(KeyRouter(table).channel_of("F:ES"), kRestChannel);
  EXPECT_EQ(KeyRouter(table, KeyRoute::kFilling).channel_of("F:ES"), 3);
  EXPECT_EQ(table.filling(), ChannelSet::only(3));
}

TEST(ChannelTable, SurvivesBothFormsOfASchema) {
  const Schema schema = three_channels();
  EXPECT_EQ(schema_from_json(schema_to_json(schema)), schema);
  Bytes bytes;
  Writer out(bytes);
  write_schema(out, schema);
  Reader in(bytes);
  EXPECT_EQ(read_schema(in), schema);
}

TEST(ChannelTable, AChannelForTheRestIsAddedWhereNoneIsDeclared) {
  const ChannelTable table = schema_with_channels(R"([{"name": "fx", "prefixes": ["X"]}])").channels;
  EXPECT_EQ(table.names_of(ChannelSet::every()), "rest, fx");
  EXPECT_EQ(schema_with_channels("[]").channels, ChannelTable());
}

TEST(ChannelTable, RefusesWhatIsUnclear) {
  for (const char* channels :
       {R"({"fx": ["X"]})", R"([{"name": "a"}, {"name": "b"}])", R"([{"name": "a b"}])",
        R"([{"name": "a", "prefix": ["X"]}])", R"([{"name": "a", "prefixes": "X"}])",
        R"([{"name": "a", "prefixes": ["X"]}, {"name": "b", "prefixes": ["X"]}])",
        R"([{"name": "a", "prefixes": ["X"]}, {"name": "a", "prefixes": ["Y"]}])"}) {
    EXPECT_THROW(schema_with_channels(channels), InputError) << channels;
  }
}

}  // namespace
}  // namespace kestrel
