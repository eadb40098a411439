// A market that has come to lie between the live code's bounds keeps it through changes of sender.
#include <gtest/gtest.h>

#include <random>

#include "format/report_codec/change_codec.h"
#include "server/broadcast/bookmark.h"
#include "server/broadcast/broadcaster.h"
#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;
using namespace store_testing;

class LiveCodeSuccessor : public testing::Test {
 protected:
  static constexpr std::size_t kListed = 250'000;

  LiveCodeSuccessor() {
    start_server(2'000'000);
    take_over();
    run(8s);
    left = Bookmark::read(sender->bookmark());
  }

  std::string noise(std::size_t bytes) {
    std::string text(bytes, ' ');
    std::ranges::generate(text, [this] { return static_cast<char>(random()); });
    return text;
  }

  store::Store names_of_noise() {
    store::StoreBuilder builder(quote_schema());
    for (std::size_t number = 0; number < kListed; ++number)
      builder.add({numbered_key(number), 1, Value(), noise(18)});
    return builder.finish();
  }

  /// It has overheard nothing. By default the names take 1.8 caches, which is too little to enter the live
  /// code.
  void start_server(std::size_t cache_bytes = 2'550'000) {
    const Bytes bookmark = sender ? sender->bookmark() : Bytes();
    sender = std::make_unique<Broadcaster>(
        1, 1, wire::certify(wire::KeySeed{1}, 1, wire::KeySeed{2}, 1),
        AirSettings{.rate_bits_per_second = 4'000'000, .terminal_cache_bytes = cache_bytes}, store,
        [this](const std::function<void()>& job) {
          if (does_jobs) job();
        });
    sender->keep_bookmark(bookmark);
  }

  void take_over() {
    commit();
    sender->take_over(++epoch, store.version(), now);
  }

  /// Each renaming changes a name's length, so it is no mask.
  void commit(std::size_t renamings = 0) {
    Batch batch;
    for (std::size_t number = kListed - renamings; number < kListed; ++number)
      batch.commands.push_back({.key = numbered_key(number), .fields = {{kName, noise(17 + renamed % 2)}}});
    renamed += renamings > 0 ? 1 : 0;
    store::Planner planner(store);
    planner.add(batch);
    const Changes changes = planner.plan().changes;
    const Commit next{.version = store.version() + 1,
                      .time = feed_time += 100ms,
                      .schema_version = store.schema().version,
                      .changes = report_codec::encode_changes(store.schema(), changes)};
    sender->committed(next, changes, store.apply(changes), now);
  }

  /// Each version takes 100 ms of feed time, and `step` of the server's.
  void run(Duration span, std::size_t renamings = 0, Duration step = 100ms) {
    for (const FeedTime end = feed_time + span; feed_time < end;) {
      commit(renamings);
      std::vector<Bytes> datagrams;
      for (const Instant next = now + step; now < next;) sender->poll(now += 5ms, datagrams);
    }
  }

  [[nodiscard]] GroupSet live_groups() const {
    return wire::BeaconFrame{.disks = sender->status().disks}.live_groups();
  }

  std::mt19937_64 random{1};  // NOLINT(cert-*): tests must repeat
  store::Store store = names_of_noise();
  std::unique_ptr<Broadcaster> sender;
  Bookmark left;
  Instant now{1h};
  FeedTime feed_time{500'000h};
  Epoch epoch = 0;
  std::size_t renamed = 0;
  bool does_jobs = true;
};

TEST_F(LiveCodeSuccessor, GoesOnFromTheSamePlaceThoughItNeverHeardTheTable) {
  start_server();
  take_over();
  EXPECT_EQ(live_groups(), only(kNames));
  const Bookmark resumed = Bookmark::read(sender->bookmark());
  EXPECT_EQ(resumed.table, left.table);
  EXPECT_GT(left.turns[kLiveDisk].page, 0U);
  EXPECT_EQ(resumed.turns[kLiveDisk].page, left.turns[kLiveDisk].page);
  run(60s);
  EXPECT_EQ(live_groups(), only(kNames));
}

TEST_F(LiveCodeSuccessor, KeepsItAfterAnotherThatWasLostBeforeItHadModels) {
  for (const bool gets_models : {false, true}) {
    does_jobs = gets_models;
    start_server();
    take_over();
    run(3s);
  }
  EXPECT_EQ(live_groups(), only(kNames));
}

TEST_F(LiveCodeSuccessor, KeepsItThoughItReplayedTheLogAtTenTimesItsPace) {
  start_server();
  run(100s, 60, 10ms);
  take_over();
  EXPECT_EQ(live_groups(), only(kNames));
}

TEST_F(LiveCodeSuccessor, KeepsItThoughAllThatItHasSeenIsLargeBatches) {
  start_server();
  run(200ms, 2000);
  take_over();
  EXPECT_EQ(live_groups(), only(kNames));
}

TEST_F(LiveCodeSuccessor, AirsPagesIfTheCacheHasGrownMeanwhile) {
  start_server(4'000'000);
  take_over();
  run(3s);
  EXPECT_EQ(live_groups(), 0U);
  EXPECT_EQ(Bookmark::read(sender->bookmark()).live_groups, 0U);
}

}  // namespace
}  // namespace kestrel::broadcast
