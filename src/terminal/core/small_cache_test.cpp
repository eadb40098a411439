// A small cache keeps its limit, whatever its watches hold and whatever the link loses.
#include "expected_failure.h"
#include "terminal/core/test_relay.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::size_t kSmallCacheBytes = 256'000;

/// The most that the terminal takes after any step of the span.
std::size_t most_held(Rig& rig, Duration span) {
  std::size_t most = 0;
  for (const Instant end = rig.now + span; rig.now < end; rig.run(5ms))
    most = std::max(most, rig.status().cache_bytes);
  return most;
}

core::Query watch_of(std::size_t count) {
  core::Query query{.watch = true};
  while (query.keys.size() < count) query.keys.push_back(numbered_key(query.keys.size()));
  return query;
}

TEST(SmallCache, KeepsAWatchThatFitsAndRefusesOneThatWouldTakeItPastItsLimit) {
  Rig rig(loaded_store(2000), kSmallCacheBytes);
  rig.run(10s);
  for (const std::size_t count : {300, 1000}) {
    const core::ReadId watch = rig.terminal->open(watch_of(count));
    rig.await(watch, 0s);
    EXPECT_LE(most_held(rig, 15s), kSmallCacheBytes) << count;
    EXPECT_EQ(rig.await(watch, 1s).has_value(), count == 300) << count;
    rig.terminal->close(watch);
  }
  EXPECT_EQ(rig.pending.condition, core::Condition::kRefused);
}

/// The figure that follows these words in a refusal.
std::size_t size_after(std::string_view words, const core::Pending& refusal) {
  EXPECT_EQ(refusal.condition, core::Condition::kRefused) << refusal.reason;
  return std::stoul(refusal.reason.substr(refusal.reason.find(words) + words.size()));
}

TEST(SmallCache, NamesASizeInWhichARefusedWatchFits) {
  Rig rig(loaded_store(2000), kSmallCacheBytes);
  rig.run(10s);
  const core::ReadId refused = rig.terminal->open(watch_of(1000));
  rig.run(15s);
  ASSERT_FALSE(rig.await(refused, 0s));
  rig.settings.cache_bytes = size_after("about ", rig.pending);
  EXPECT_LT(rig.settings.cache_bytes, 4 * kSmallCacheBytes);
  rig.power_on();
  const core::ReadId watch = rig.terminal->open(watch_of(1000));
  EXPECT_LE(most_held(rig, 15s), rig.settings.cache_bytes);
  EXPECT_TRUE(rig.await(watch, 1s)) << rig.pending.reason;
}

TEST(SmallCache, GivesUpTheReserveOfAWatchThoughItLacksThePagesOfItsKeys) {
  Rig rig(noisy_store(3000, 280), 500'000);
  rig.loss = 0;
  tick_prices(rig);
  const core::ReadId range = rig.terminal->open({.prefix = "K", .limit = 3, .watch = true});
  ASSERT_TRUE(rig.await(range, 30s));
  rig.run(20s);
  rig.black_out(20s);
  rig.drops = [](ByteView datagram) { return traffic_of(datagram) == wire::Traffic::kBulk; };
  rig.run(5s);
  ASSERT_FALSE(rig.await(range, 0s));
  const core::ReadId keys = rig.terminal->open(watch_of(1100));
  rig.await(keys, 2s);
  EXPECT_NE(rig.pending.condition, core::Condition::kRefused);
  rig.await(range, 0s);
  EXPECT_NE(rig.pending.condition, core::Condition::kRefused);
}

TEST(SmallCache, RefusesNoPinnedRangeForTheKeysPastItsLimitOnTheSamePage) {
  Rig rig(noisy_store(300, 8000), kSmallCacheBytes, 40'000'000);
  rig.loss = 0;
  rig.drops = [](ByteView datagram) { return traffic_of(datagram) == wire::Traffic::kBulk; };
  rig.run(5s);
  const core::PinId pin = rig.pin();
  rig.commit_now({delete_key(numbered_key(0))});
  rig.run(3s);
  rig.drops = [](ByteView) { return false; };
  rig.read({.prefix = "K", .limit = 3, .pin = pin}, 10s);
  EXPECT_NE(rig.pending.condition, core::Condition::kRefused);
}

/// A page of these keys takes 26 KB once it is decoded, and a scan of each series needs a page of its own.
class LongKeys : public testing::Test {
 public:
  static constexpr std::size_t kSeries = 16;

  static std::string series(std::size_t number) { return fmt::format("S{:02}-", number); }
  /// Each group of phrases adds a model of about 16 KB.
  static store::Store market(std::size_t phrase_groups) {
    std::mt19937_64 random(3);  // NOLINT(cert-*): tests must repeat
    const auto padded = [&](std::string text, std::size_t size) {
      while (text.size() < size) text += static_cast<char>('a' + random() % 26);
      return text;
    };
    Schema schema = quote_schema();
    for (std::size_t group = 0; group < phrase_groups; ++group) {
      schema.groups.push_back({static_cast<FieldIndex>(schema.fields.size())});
      schema.fields.push_back({fmt::format("phrase{}", group), FieldType::kText});
    }
    std::vector<std::string> phrases(phrase_groups > 0 ? 300 : 0);
    for (std::string& phrase : phrases) phrase = padded("", 40);
    store::StoreBuilder builder(schema);
    for (std::size_t number = 0; number < kSeries * 600; ++number) {
      Row row{padded(fmt::format("{}{:05}", series(number / 600), number), 100), std::int64_t{1}, {}, {}};
      while (row.size() < schema.fields.size()) row.emplace_back(phrases[random() % phrases.size()]);
      builder.add(row);
    }
    return builder.finish();
  }

  explicit LongKeys(std::size_t phrase_groups = 0) : rig(market(phrase_groups), kSmallCacheBytes) {
    rig.run(15s);
  }
  std::vector<core::ReadId> scan_each_series(bool watch, std::size_t limit = 2) {
    std::vector<core::ReadId> reads;
    while (reads.size() < kSeries)
      reads.push_back(rig.terminal->open({.prefix = series(reads.size()), .limit = limit, .watch = watch}));
    return reads;
  }
  /// Asks all the reads for a span, and closes those that `ends` picks.
  void ask(std::vector<core::ReadId>& reads, Duration span, const std::function<bool(bool answered)>& ends) {
    for (const Instant end = rig.now + span; rig.now < end && !reads.empty();) {
      ASSERT_LE(most_held(rig, 2s), kSmallCacheBytes);
      std::erase_if(reads, [&](core::ReadId read) {
        const bool ended = ends(rig.await(read, 0s).has_value());
        if (ended) rig.terminal->close(read);
        return ended;
      });
    }
  }

  Rig rig;
};

TEST_F(LongKeys, ScansThatNeedMorePagesThanFitEndOneAfterAnother) {
  std::vector<core::ReadId> scans = scan_each_series(false);
  rig.run(5ms);
  ask(scans, 2min, std::identity());
  EXPECT_TRUE(scans.empty()) << rig.pending.reason;
}

TEST_F(LongKeys, ScansOfSeveralPagesEachDoNotWaitForOneAnotherForEver) {
  std::vector<core::ReadId> scans = scan_each_series(false, 300);
  rig.run(5ms);
  ask(scans, 5min, std::identity());
  EXPECT_EQ(scans.size(), 0) << rig.pending.reason;
}

TEST_F(LongKeys, WatchesThatNeedMorePagesThanFitAreRefusedAndLeaveRoomForAScan) {
  std::vector<core::ReadId> watches = scan_each_series(true);
  ask(watches, 1min,
      [&](bool answered) { return !answered && rig.pending.condition == core::Condition::kRefused; });
  EXPECT_GE(watches.size(), 2);
  for (const core::ReadId watch : watches) EXPECT_TRUE(rig.await(watch, 0s)) << rig.pending.reason;
  EXPECT_TRUE(rig.read({.prefix = series(kSeries - 1), .limit = 2}, 30s)) << rig.pending.reason;
}

TEST(LongestKeys, AScanWhoseOwnPagesDoNotFitIsAnsweredOrRefused) {
  std::mt19937_64 random(3);  // NOLINT(cert-*): tests must repeat
  store::StoreBuilder builder(quote_schema());
  for (std::size_t number = 0; number < 6000; ++number) {
    std::string key = numbered_key(number);
    while (key.size() < kMaxKeyBytes) key += static_cast<char>('a' + random() % 26);
    builder.add({key, std::int64_t{1}, {}, {}});
  }
  Rig rig(builder.finish(), kSmallCacheBytes);
  rig.run(15s);
  for (const std::size_t from : {0, 3000, 1500, 4500}) {
    if (rig.read({.prefix = "K", .limit = 1400, .after = numbered_key(from)}, 1min)) continue;
    EXPECT_EQ(rig.pending.condition, core::Condition::kRefused) << from << ": " << rig.pending.reason;
  }
}

class LargeModels : public LongKeys {
 public:
  LargeModels() : LongKeys(7) {}
};

TEST_F(LargeModels, ASmallCacheKeepsItsLimitBesideThem) {
  ASSERT_LE(most_held(rig, 5s), kSmallCacheBytes);
  for (const core::ReadId scan : scan_each_series(false)) rig.await(scan, 0s);
  const std::size_t most = most_held(rig, 20s);
  ASSERT_LE(most, kSmallCacheBytes * 5 / 4);
  expect_failure("over its limit", [&] { EXPECT_LE(most, kSmallCacheBytes) << "over its limit"; });
}

TEST(ModelsBeyondTheCache, HaveReadsRefusedWithASizeInWhichTheyEnd) {
  Rig rig(LongKeys::market(10), 4'000'000);
  rig.settings.refuses_small_cache = true;
  const auto read_with = [&](std::size_t cache_bytes) {
    rig.settings.cache_bytes = cache_bytes;
    rig.power_on();
    rig.run(20s);
    return rig.read({.prefix = LongKeys::series(3), .limit = 2}, 60s).has_value();
  };
  ASSERT_FALSE(read_with(kSmallCacheBytes));
  const std::size_t least = size_after("at least ", rig.pending);
  EXPECT_EQ(least, rig.status().least_cache_bytes);
  EXPECT_TRUE(read_with(least)) << rig.pending.reason;
  EXPECT_LE(most_held(rig, 5s), least);
}

TEST(ModelsBeyondTheCache, StopNoTerminalThatTheFeedPlansFor) {
  Rig rig(LongKeys::market(10), kSmallCacheBytes);
  rig.settings.refuses_small_cache = true;
  rig.power_on();
  rig.run(20s);
  EXPECT_TRUE(rig.read({.prefix = LongKeys::series(3), .limit = 2}, 60s)) << rig.pending.reason;
}

/// Can leave out the reports of the first section. The other section's then wait for them.
class FirstSectionFilter : FrameRelay {
 public:
  explicit FirstSectionFilter(Rig& rig)
      : FrameRelay(rig, [this](const wire::Frame& frame) {
          const auto* report = std::get_if<wire::ReportFrame>(&frame);
          return !withholds || report == nullptr || report->section != kFirstSection;
        }) {
    drops_repair = true;
  }

  bool withholds = false;
};

TEST(SmallCache, KeepsItsLimitWhileNoReportOfTheFirstSectionArrives) {
  Rig rig(loaded_store(2000), kSmallCacheBytes);
  rename_too(rig, 8, 200, 2000);
  FirstSectionFilter filter(rig);
  rig.run(5s);
  filter.withholds = true;
  EXPECT_LE(most_held(rig, 30s), kSmallCacheBytes);
  filter.withholds = false;
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(10, 2000)}, 30s)) << rig.pending.reason;
}

TEST(SmallCache, KeepsItsLimitWhileItCannotTuneIn) {
  Rig rig(loaded_store(2000), 4'000'000, 20'000'000);
  rig.settings.cache_bytes = kSmallCacheBytes;
  rig.power_on();
  rename_too(rig, 200, 200, 2000);
  FirstSectionFilter filter(rig);
  filter.withholds = true;
  EXPECT_LE(most_held(rig, 3s), kSmallCacheBytes);
}

}  // namespace
}  // namespace kestrel::terminal_testing
