// Snapshots that follow links, in a market that does not fit the cache.
#include "base/record/drop_mark.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

class Links : public testing::Test {
 protected:
  static constexpr std::size_t kRecords = 24'000;
  static constexpr std::size_t kCacheBytes = 2'000'000;
  static constexpr FieldIndex kOwner = 1;
  static constexpr FieldIndex kStory = 2;

  Links() {
    rig.traffic = [this] {
      const std::vector<std::string> keys = rig.some_keys(3, kRecords);
      return std::vector<Command>{{.key = first[rig.random() % first.size()], .fields = {{kOwner, keys[0]}}},
                                  {.key = keys[1], .fields = {{kStory, noise(rig.random, 90)}}}};
    };
    rig.run(20s);
  }

  static store::Store linked_store() {
    store::StoreBuilder builder(
        {.fields = {{"key"}, {"owner"}, {"story"}, {std::string(kDropMarkName), FieldType::kInt}},
         .groups = {{0}, {kOwner, 3}, {kStory}}});
    std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
    for (std::size_t number = 0; number < kRecords; ++number)
      builder.add({numbered_key(number), numbered_key(random() % kRecords), noise(random, 100)});
    return builder.finish();
  }

  /// Gives how long the second step waited, unless the snapshot aborted.
  std::optional<Duration> follow_links() {
    const core::PinId pin = rig.pin({.with_first_answer = true});
    std::optional<Duration> waited;
    if (const auto leaders = rig.read({.keys = first, .pin = pin}, 30s)) {
      core::Query owners{.pin = pin};
      for (std::size_t row = 0; row < first.size(); ++row)
        owners.keys.emplace_back(leaders->table.text(row, kOwner));
      const Instant began = rig.now;
      if (rig.read(owners, 30s)) waited = rig.now - began;
    }
    rig.terminal->unpin(pin);
    return waited;
  }

  Rig rig{linked_store(), kCacheBytes};
  std::vector<std::string> first = rig.some_keys(200, kRecords);
};

TEST_F(Links, AreFollowedWithoutASecondWaitThoughTheyKeepChanging) {
  for (int read = 0; read < 4; ++read) {
    first = rig.some_keys(200, kRecords);
    const Instant began = rig.now;
    const std::optional<Duration> second_wait = follow_links();
    ASSERT_TRUE(second_wait) << rig.pending.reason;
    EXPECT_LT(seconds(*second_wait), seconds(rig.now - began) / 5);
  }
}

TEST_F(Links, DoNotTurnAsOftenAsPricesWould) {
  const std::vector<wire::DiskPlan> disks = rig.broadcaster.status().disks;
  const auto period_of = [&](GroupIndex group) {
    return std::ranges::find_if(disks, [&](const auto& disk) { return (disk.groups & only(group)) != 0; })
        ->period;
  };
  EXPECT_GT(3 * period_of(kFirstGroup), period_of(kFirstGroup + 1));
}

TEST_F(Links, HoldNoSnapshotUpWhereNoOldValuesAir) {
  rig.broadcaster.change_settings(
      {.rate_bits_per_second = 4'000'000, .terminal_cache_bytes = kCacheBytes, .history_share = 0});
  rig.traffic = [this] {
    const std::string& key = first[rig.random() % first.size()];
    return std::vector<Command>{
        {.key = key, .fields = {{kStory, noise(rig.random, 50 + rig.random() % 40)}}}};
  };
  rig.run(5s);
  int aborts = 0;
  for (int read = 0; read < 3; ++read) {
    first = rig.some_keys(200, kRecords);
    const core::PinId pin = rig.pin({.with_first_answer = true});
    aborts += rig.read({.keys = first, .pin = pin}, 30s) ? 0 : 1;
    rig.terminal->unpin(pin);
  }
  EXPECT_LE(aborts, 1);
}

}  // namespace
}  // namespace kestrel::terminal_testing
