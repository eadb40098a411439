// A market far beyond the cache, whose valuation reads groups after the first.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

constexpr FieldIndex kCurrency = 2;
constexpr FieldIndex kTitle = 3;
constexpr std::size_t kValuedCache = 1'500'000;
constexpr const char* kValuedRules = R"({"price": "bid", "currency": "ccy", "name": "title"})";

store::Store titled_store(std::size_t title_bytes, const char* rules) {
  store::StoreBuilder builder(
      Schema{.fields = {{"symbol"}, {"bid", FieldType::kInt}, {"ccy"}, {"title"}, {"notes"}},
             .groups = {{0}, {1}, {4}, {kCurrency}, {kTitle}},
             .valuation = rules});
  std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
  for (std::size_t number = 0; number < kRecords; ++number) {
    builder.add({numbered_key(number), std::int64_t{1}, noise(random, 3), noise(random, title_bytes),
                 noise(random, 300)});
  }
  return builder.finish();
}

class ValuedMarket {
 public:
  explicit ValuedMarket(std::size_t title_bytes, const char* rules = kValuedRules)
      : rig(titled_store(title_bytes, rules), kValuedCache) {
    rig.traffic = [this, title_bytes] {
      const std::vector<std::string> keys = rig.some_keys(2, kRecords);
      return std::vector<Command>{set_bid(keys[0], static_cast<std::int64_t>(rig.random() % 100)),
                                  {Command::Kind::kSet, keys[1], {{kTitle, noise(rig.random, title_bytes)}}}};
    };
    rig.run(60s);
  }

  bool reads(std::vector<std::string> fields, Duration within) {
    return rig.read({.keys = rig.some_keys(300, kRecords), .fields = std::move(fields)}, within).has_value();
  }

  Rig rig;
};

TEST(ValuedGroups, AreAnsweredAtOnceThroughoutATurn) {
  ValuedMarket market(30);
  for (int read = 0; read < 8; ++read, market.rig.run(3s))
    EXPECT_TRUE(market.reads({"bid", "ccy", "title"}, 50ms)) << read;
  EXPECT_FALSE(market.reads({"notes"}, 5s));
  EXPECT_LE(market.rig.status().cache_bytes, kValuedCache);
}

TEST(ValuedGroups, AirWithThePricesUnlessTheyAreLargeAndOnlyShown) {
  ValuedMarket small(1);
  small.rig.power_on();
  EXPECT_TRUE(small.reads({"bid", "ccy", "title"}, 8s));
  ValuedMarket large(30);
  large.rig.power_on();
  EXPECT_TRUE(large.reads({"bid", "ccy"}, 8s));
  EXPECT_FALSE(large.reads({"title"}, 2s));
}

TEST(ValuedGroups, ThatAreNotYetCachedRefuseAReadThatWouldRatherDoWithout) {
  ValuedMarket market(30);
  market.rig.power_on();
  ASSERT_TRUE(market.reads({"bid", "ccy"}, 8s));
  market.rig.run(2s);
  const core::Query query{
      .keys = market.rig.some_keys(300, kRecords), .fields = {{"bid", "title"}}, .wants_places = true};
  EXPECT_FALSE(market.rig.read(query, 0s));
  EXPECT_EQ(market.rig.pending.condition, core::Condition::kRefused);
  market.rig.run(60s);
  EXPECT_TRUE(market.rig.read(query, 50ms));
}

TEST(ValuedGroups, OfRulesThatComeLaterAreKeptToo) {
  ValuedMarket market(30, "");
  EXPECT_FALSE(market.reads({"bid", "ccy", "title"}, 2s));
  Schema later = market.rig.store.schema();
  ++later.version;
  later.valuation = kValuedRules;
  market.rig.store.extend_schema(std::move(later));
  market.rig.run(60s);
  EXPECT_TRUE(market.reads({"bid", "ccy", "title"}, 50ms));
}

TEST(ValuedGroups, ANameThatCannotFitCostsTheTotalNothingAndLeavesTheCacheToWholeRecords) {
  ValuedMarket market(100);
  EXPECT_TRUE(market.reads({"bid", "ccy"}, 50ms));
  std::size_t cached = 0;
  for (std::size_t number = 0; number < kRecords; number += kRecords / 100)
    cached += market.rig.read({.keys = {numbered_key(number)}}, 0s) ? 1 : 0;
  EXPECT_GT(cached, 5U);
}

}  // namespace
}  // namespace kestrel::terminal_testing
