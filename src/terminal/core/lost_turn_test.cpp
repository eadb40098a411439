// Beyond the cache, a page that stays lost costs a whole turn. The sums of the usual link are thin and slow.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::size_t kThinSumsCache = 12'000'000;
constexpr std::uint64_t kThinSumsRate = 8'000'000;

/// Names take `name_bytes` and keep changing. With their notes, the records take over three caches.
store::Store noted_store(std::size_t name_bytes, const char* rules) {
  Schema schema = quote_schema();
  schema.groups.push_back({static_cast<FieldIndex>(schema.fields.size())});
  schema.fields.push_back({"notes"});
  schema.valuation = rules;
  store::StoreBuilder builder(schema);
  std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
  for (std::size_t number = 0; number < kRecords; ++number) {
    builder.add({numbered_key(number), std::int64_t{1}, Value(), noise(random, name_bytes),
                 noise(random, 2000 - name_bytes)});
  }
  return builder.finish();
}

class ThinSums {
 public:
  explicit ThinSums(std::size_t name_bytes = 1990, const char* rules = "")
      : rig(noted_store(name_bytes, rules), kThinSumsCache, kThinSumsRate) {
    rig.broadcaster.change_settings({.rate_bits_per_second = kThinSumsRate,
                                     .terminal_cache_bytes = kThinSumsCache,
                                     .design_burst = broadcast::kUsualBurst});
    rig.loss = 0.002;
    rename_too(rig, 8, name_bytes);
  }

  /// A second's pages have about ten of its records.
  void ask() {
    read_ = rig.terminal->open({.keys = rig.some_keys(500, kRecords)});
    asked_ = rig.now;
  }
  /// The read's wait, in turns of the flat disk.
  double turns_waited() {
    EXPECT_TRUE(rig.await(read_, 200s));
    return seconds(rig.now - asked_) / seconds(rig.broadcaster.status().outlook.record_start);
  }

  Rig rig;

 private:
  core::ReadId read_{};
  Instant asked_;
};

TEST(LostTurn, NotForABurstThatIsStillBeingMendedWhenTheSenderIsLost) {
  ThinSums feed;
  feed.rig.run(60s);
  feed.ask();
  feed.rig.run(15s);
  feed.rig.black_out(300ms);
  feed.rig.run(1500ms);
  feed.rig.broadcaster.take_over(2, feed.rig.store.version() - 1, feed.rig.now);
  EXPECT_LT(feed.turns_waited(), 1);
}

TEST(LostTurn, NotForPagesThatAreMendedLongAfterTheirVersion) {
  ThinSums feed;
  feed.rig.run(60s);
  feed.ask();
  feed.rig.run(15s);
  feed.rig.black_out(400ms);
  EXPECT_LT(feed.turns_waited(), 1);
}

TEST(LostTurn, NotForABurstWhileTheTerminalIsShortOfTime) {
  ThinSums feed;
  feed.rig.run(60s);
  feed.ask();
  feed.rig.run(15s);
  feed.rig.terminal->set_short_of_time(true);
  feed.rig.black_out(400ms);
  EXPECT_LT(feed.turns_waited(), 1);
}

TEST(LostTurn, NotForBurstsWhileKeptNamesCrowdOutThePagesThatSumsNeed) {
  ThinSums feed(330, R"({"price": "bid", "name": "name"})");
  feed.ask();
  feed.rig.run(15s);
  for (int burst = 0; burst < 16; ++burst, feed.rig.run(2s)) feed.rig.black_out(60ms);
  EXPECT_LT(feed.turns_waited(), 1.1);
}

}  // namespace
}  // namespace kestrel::terminal_testing
