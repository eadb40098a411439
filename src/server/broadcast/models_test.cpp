#include "server/broadcast/models.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "expected_failure.h"
#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using namespace store_testing;

constexpr std::size_t kModelBytes = 60'000;
constexpr std::size_t kCacheBytes = 64'000'000;

/// Its names come from a list that is too long to be learned from a few pages.
store::Store listed_names(std::uint64_t list = 1, std::size_t count = 40'000) {
  store::StoreBuilder builder(quote_schema());
  std::mt19937_64 random(list);  // NOLINT(cert-*): tests must repeat
  std::vector<std::string> names(1500);
  for (std::string& name : names) name = fmt::format("{:x}", random());
  for (std::size_t number = 0; number < count; ++number)
    builder.add({numbered_key(number), std::int64_t{1}, Value(), names[random() % names.size()]});
  return builder.finish();
}

TEST(Models, AreRoughAtFirstAndImprovedAsSoonAsTheServerSends) {
  const store::Store store = listed_names();
  Models models(store, [](const auto& job) { job(); });
  const Instant now(std::chrono::hours(1));
  ASSERT_TRUE(models.maintain(now, false, {}, kModelBytes, kCacheBytes));
  EXPECT_EQ(models.count(), store.schema().groups.size());
  EXPECT_FALSE(models.maintain(now, false, {}, kModelBytes, kCacheBytes)) << "a standby adopts the sender's";
  EXPECT_TRUE(models.maintain(now, true, {}, kModelBytes, kCacheBytes));
  EXPECT_GT(models.of(kNames).saving, 0);
  EXPECT_FALSE(models.maintain(now, true, {}, kModelBytes, kCacheBytes));
}

TEST(Models, AreNotLearnedAgainByASuccessorThatHasAdoptedLastingOnes) {
  const store::Store store = listed_names();
  const Instant now(std::chrono::hours(1));
  Models sender(store, at_once);
  Models standby(store, at_once);
  for (int round = 0; round < 2; ++round) sender.maintain(now, true, {}, kModelBytes, 1);
  standby.maintain(now, false, {}, kModelBytes, 1);
  standby.adopt({kNames, sender.of(kNames).bytes});
  // With room to spare, any training would bring shorter segments.
  standby.maintain(now, true, {}, kModelBytes, kCacheBytes);
  EXPECT_EQ(standby.of(kNames).id, sender.of(kNames).id);
}

TEST(Models, AreReplacedOnceAfterASplitThoughTheOldOnesDoAsWell) {
  store::Store store = listed_names();
  const auto shelf = std::make_shared<ModelShelf>();
  const Instant now(std::chrono::hours(1));
  Models sender(store, at_once, shelf);
  for (int round = 0; round < 2; ++round) sender.maintain(now, true, {}, kModelBytes, 1);
  Models successor(store, at_once, shelf);
  for (std::size_t group = 0; group < sender.count(); ++group)
    successor.adopt({static_cast<GroupIndex>(group), sender.of(static_cast<GroupIndex>(group)).bytes});
  const wire::ModelId before = sender.of(kNames).id;
  store = listed_names(1, 39'000);
  shelf->note_splits(store, 1);
  for (Models* models : {&sender, &successor}) {
    EXPECT_TRUE(models->maintain(now, true, {}, kModelBytes, 1));
    EXPECT_NE(models->of(kNames).id, before);
    EXPECT_FALSE(models->maintain(now, true, {}, kModelBytes, 1));
  }
}

TEST(Models, HaveShorterSegmentsOnlyWhileTheCacheHasRoomToSpare) {
  const store::Store store = listed_names();
  Models models(store, [](const auto& job) { job(); });
  Instant now(std::chrono::hours(1));
  const auto rows_for = [&](std::size_t cache_bytes) {
    models.maintain(now += std::chrono::hours(1), true, {}, kModelBytes, cache_bytes);
    return models.of(kNames).codec.segment_rows();
  };
  rows_for(1);
  const std::size_t crowded = rows_for(1);
  double bytes = 0;
  for (std::size_t group = 0; group < models.count(); ++group)
    bytes +=
        models.of(static_cast<GroupIndex>(group)).bytes_per_page * static_cast<double>(store.page_count());
  const auto barely_enough = static_cast<std::size_t>(1.1 * bytes);
  EXPECT_EQ(rows_for(barely_enough), crowded);
  EXPECT_LE(rows_for(2 * barely_enough), crowded / 2);
  EXPECT_EQ(rows_for(barely_enough), crowded);
}

TEST(Models, OfAGroupThatAValuationReadsHaveShortSegmentsInAnyCache) {
  store::Store store = listed_names();
  const auto rows = [&] {
    Models models(store, [](const auto& job) { job(); });
    for (const int hour : {1, 2})
      models.maintain(Instant(std::chrono::hours(hour)), true, {}, kModelBytes, 1);
    return models.of(kNames).codec.segment_rows();
  };
  const std::size_t plain = rows();
  Schema later = store.schema();
  ++later.version;
  later.valuation = fmt::format(R"({{"price": "bid", "name": "{}"}})", later.fields[kName].name);
  store.extend_schema(std::move(later));
  EXPECT_LE(rows(), plain / 2);
}

TEST(Models, KeepShortSegmentsThatThemselvesTakeTheRoomToSpare) {
  const store::Store store = listed_names();
  Models models(store, [](const auto& job) { job(); });
  Instant now(std::chrono::hours(1));
  for (int round = 0; round < 2; ++round)
    models.maintain(now += std::chrono::hours(1), true, {}, kModelBytes, 1);
  const std::size_t crowded = models.of(kNames).codec.segment_rows();
  double bytes = 0;
  for (std::size_t group = 0; group < models.count(); ++group)
    bytes +=
        models.of(static_cast<GroupIndex>(group)).bytes_per_page * static_cast<double>(store.page_count());
  // The least cache that has room to spare, to within a hundredth.
  auto cache_bytes = static_cast<std::size_t>(1.2 * bytes);
  while (models.of(kNames).codec.segment_rows() == crowded) {
    ASSERT_LT(cache_bytes += cache_bytes / 100, 2 * bytes);
    models.maintain(now += std::chrono::hours(1), true, {}, kModelBytes, cache_bytes);
  }
  // Only the names drift, and are trained again.
  for (const double names : {1.0, 2.0, 3.0}) {
    const std::array group_bytes{1.0, 1.0, names};
    EXPECT_FALSE(
        models.maintain(now += std::chrono::seconds(10), true, group_bytes, kModelBytes, cache_bytes));
  }
}

TEST(Models, AreAdoptedByAServerThatHasYetToTrainItsOwn) {
  const store::Store store = listed_names();
  const Instant now(std::chrono::hours(1));
  Models sender(store, at_once);
  Models starting(store, [](const auto& /*job*/) {});
  sender.maintain(now, true, {}, kModelBytes, kCacheBytes);
  starting.maintain(now, false, {}, kModelBytes, kCacheBytes);
  for (std::size_t group = 0; group < sender.count(); ++group)
    starting.adopt({static_cast<GroupIndex>(group), sender.of(static_cast<GroupIndex>(group)).bytes});
  ASSERT_EQ(starting.count(), sender.count()) << "no page can air";
  EXPECT_GT(starting.of(kKeyGroup).bytes_per_page, 0);
}

/// Three channels of one server, each with names of its own. Their jobs run when the test says so.
class ModelsOfChannels : public testing::Test {
 protected:
  ModelsOfChannels() {
    for (const store::Store& store : stores_)
      channels.emplace_back(
          store, [this](auto job) { jobs_.push_back(std::move(job)); }, shelf);
  }

  /// Gives how many jobs began.
  std::size_t pass(bool sending) {
    for (Models& models : channels) models.maintain(now, sending, {}, kModelBytes, 1);
    for (const auto& job : jobs_) job();
    return std::exchange(jobs_, {}).size();
  }
  void settle(bool sending) {
    while (pass(sending) > 0) continue;
  }
  [[nodiscard]] bool first_two_share() const {
    return channels[0].of(kNames).id == channels[1].of(kNames).id;
  }

  std::shared_ptr<ModelShelf> shelf = std::make_shared<ModelShelf>();
  std::deque<Models> channels;
  Instant now{std::chrono::hours(1)};

 private:
  std::array<store::Store, 3> stores_{listed_names(1), listed_names(2), listed_names(3)};
  std::vector<std::function<void()>> jobs_;
};

TEST_F(ModelsOfChannels, BeginWithOneThatIsLearnedOnceAndThenEachGetsItsOwn) {
  EXPECT_EQ(pass(false), 1);
  settle(false);
  EXPECT_TRUE(first_two_share());
  settle(true);
  EXPECT_FALSE(first_two_share());
}

TEST_F(ModelsOfChannels, AreImprovedOneAtATimeAndWithRestsOnceNoneIsRough) {
  settle(false);
  for (std::size_t channel = 0; channel < channels.size(); ++channel) EXPECT_EQ(pass(true), 1);
  EXPECT_EQ(pass(true), 0);
  now += std::chrono::hours(1);
  EXPECT_EQ(pass(true), 1);
  EXPECT_EQ(pass(true), 0);
}

TEST_F(ModelsOfChannels, ShowNoWordsOfOneToTheSeatsOfAnother) {
  shelf->stop_lending();
  EXPECT_EQ(pass(false), channels.size());
  settle(false);
  EXPECT_FALSE(first_two_share());
}

TEST_F(ModelsOfChannels, DoNotWaitForALenderThatHasHeardTheSendersInstead) {
  const store::Store store = listed_names();
  Models sender(store, at_once);
  sender.maintain(now, false, {}, kModelBytes, 1);
  pass(false);
  for (std::size_t group = 0; group < sender.count(); ++group)
    channels[0].adopt({static_cast<GroupIndex>(group), sender.of(static_cast<GroupIndex>(group)).bytes});
  settle(false);
  EXPECT_EQ(channels[2].count(), sender.count());
}

TEST(Models, AreReadyInAServerThatHasOnlyJustStartedOnAnEmptyDisk) {
  const store::Store store = listed_names();
  Models starting(store, [](const auto& /*job*/) {});
  starting.maintain(Instant(std::chrono::hours(1)), true, {}, kModelBytes, kCacheBytes);
  expect_failure("no page can air", [&] { EXPECT_GT(starting.count(), 0) << "no page can air"; });
}

}  // namespace
}  // namespace kestrel::broadcast
