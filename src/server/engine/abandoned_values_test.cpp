#include "server/engine/abandoned_values.h"

#include <gmock/gmock.h>

#include "server/store/test_support.h"

namespace kestrel::engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct NarrowerRights : testing::Test {
  NarrowerRights() {
    for (const char* key : {"EU.A", "EU.B", "EX", "US.A", "US.B"})
      store_testing::commit(store, {store_testing::set_bid(key, 1)});
    table.add(1, {.name = "quotes"}, publishers::hash_of(0, "1"));
    silence.pass({}, {{1, {.live = true}}}, table, {});
  }
  WriteScopes named_with(publishers::Rights rights) {
    table.named("quotes").rights = std::move(rights);
    ++table.revision;
    return abandoned.scopes(silence, table, store);
  }

  store::Store store = store_testing::loaded_store(0);
  publishers::PublisherTable table;
  publishers::Silence silence;
  AbandonedValues abandoned;
};

TEST_F(NarrowerRights, NameTheirPublisherForTheKeysThatNoHeirMayWrite) {
  EXPECT_THAT(named_with({{"EU."}}).at("quotes").key_prefixes, ElementsAre("EX", "U"));
  table.add(2, {.name = "other", .rights = {{"US.A"}}}, publishers::hash_of(0, "2"));
  table.name_heirs("quotes", {"other"});
  EXPECT_THAT(named_with({{"EU.", "EXA"}}).at("quotes").key_prefixes, ElementsAre("EX", "US.B"));
  EXPECT_THAT(named_with({{"E", "US.B"}}), IsEmpty());
}

TEST_F(NarrowerRights, AndForSuchFields) {
  const WriteScope scope = named_with({.fields = {"name"}}).at("quotes");
  EXPECT_TRUE(scope.has_key("US.A"));
  EXPECT_THAT(scope.fields, testing::Contains(store_testing::kBid));
  EXPECT_THAT(scope.fields, testing::Not(testing::Contains(store_testing::kName)));
}

TEST_F(NarrowerRights, AndForThoseThatOthersMerelyMayWrite) {
  table.add(2, {.name = "loader", .occasional = true}, publishers::hash_of(0, "2"));
  table.add(3, {.name = "stream"}, publishers::hash_of(0, "3"));
  silence.pass({}, {{2, {}}, {3, {.live = true}}}, table, {});
  EXPECT_TRUE(named_with({{"EU."}}).contains("quotes"));
}

TEST_F(NarrowerRights, AndAgainOnceTheHeirHasGone) {
  table.add(2, {.name = "heir"}, publishers::hash_of(0, "2"));
  table.name_heirs("quotes", {"heir"});
  EXPECT_THAT(named_with({{"EU."}}), IsEmpty());
  table.revoke_credentials("heir");
  table.forget("heir");
  table.add(3, {.name = "heir"}, publishers::hash_of(0, "3"));
  EXPECT_TRUE(named_with({{"EU."}}).contains("quotes"));
}

}  // namespace
}  // namespace kestrel::engine
