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
  EXPECT_EQ(aborts, 0);
}

/// Old values are too many to air twice, and a fade takes some while a snapshot's first read waits.
class LinksInAFade : public Links {
 protected:
  LinksInAFade() {
    rig.traffic = [this] {
      std::vector<Command> commands;
      for (std::string& key : rig.some_keys(12, kRecords)) commands.push_back(rewrite(std::move(key)));
      return commands;
    };
    rig.run(20s);
    pin = rig.pin({.with_first_answer = true});
  }

  Command rewrite(std::string key) {
    return {.key = std::move(key), .fields = {{kStory, noise(rig.random, 50 + rig.random() % 40)}}};
  }

  core::ReadId begin_to_read(const std::vector<std::string>& keys) {
    const core::ReadId read = rig.terminal->open({.keys = keys, .pin = pin});
    EXPECT_FALSE(rig.await(read, 100ms));
    return read;
  }

  void rewrite_in_a_fade(const std::vector<std::string>& keys) {
    const double usual = std::exchange(rig.loss, 1);
    std::vector<Command> commands;
    for (const std::string& key : keys) commands.push_back(rewrite(key));
    rig.commit_now(commands);
    rig.run(2s);
    rig.loss = usual;
  }

  std::vector<std::string> second = rig.some_keys(200, kRecords);
  core::PinId pin = 0;
};

TEST_F(LinksInAFade, AbortNoReadOfASnapshotThatHasYetToAnswer) {
  const core::ReadId one = begin_to_read(first);
  const core::ReadId other = begin_to_read(second);
  rewrite_in_a_fade(first);
  rig.commit_now({rewrite(second.front())});
  const auto answer = rig.await(one, 60s);
  ASSERT_TRUE(answer) << rig.pending.reason;
  const auto others_answer = rig.await(other, 60s);
  ASSERT_TRUE(others_answer) << rig.pending.reason;
  EXPECT_EQ(others_answer->version, answer->version);
}

TEST_F(LinksInAFade, AbortNoLaterStepForWhatWasLostBeforeTheFirstAnswer) {
  const core::ReadId read = begin_to_read(first);
  const auto usual = rig.traffic;
  std::erase_if(second, [&](const std::string& key) { return std::ranges::count(first, key) > 0; });
  rig.traffic = [&] {
    std::vector<Command> commands = usual();
    std::erase_if(commands, [&](const Command& each) { return std::ranges::count(first, each.key) > 0; });
    return commands;
  };
  rewrite_in_a_fade(second);
  ASSERT_TRUE(rig.await(read, 60s)) << rig.pending.reason;
  EXPECT_TRUE(rig.read({.keys = second, .pin = pin}, 60s)) << rig.pending.reason;
}

TEST_F(LinksInAFade, NeitherMoveNorAbortASnapshotThatHasAnswered) {
  const core::ReadId read = begin_to_read(first);
  const auto before = rig.read({.keys = first, .fields = {{"owner"}}, .pin = pin}, 1s);
  ASSERT_TRUE(before);
  rewrite_in_a_fade(first);
  const auto after = rig.await(read, 60s);
  EXPECT_EQ(after.value_or(*before).version, before->version);
  EXPECT_TRUE(after) << rig.pending.reason;
}

TEST_F(Links, GiveASnapshotNoVersionBeforeAnEarlierAnswerAndItsTrueAge) {
  const auto before = rig.read({.keys = first, .fields = {{"owner"}}}, 30s);
  const Instant began = rig.now;
  const auto answer = rig.read({.keys = first, .pin = rig.pin({.with_first_answer = true})}, 30s);
  ASSERT_TRUE(before && answer);
  EXPECT_GE(answer->version, before->version);
  EXPECT_GT(rig.now - began, 1s);
  EXPECT_GE(answer->age, rig.now - began);
}

// An attached program's `transact` runs again if its other answers have passed the early version.
TEST_F(Links, LeaveTheNextSnapshotOfTheSameKeysTheNewestVersion) {
  ASSERT_TRUE(follow_links());
  const auto again = rig.read({.keys = first, .pin = rig.pin({.with_first_answer = true})}, 200ms);
  ASSERT_TRUE(again) << rig.pending.reason;
  EXPECT_LT(again->age, 500ms);
}

}  // namespace
}  // namespace kestrel::terminal_testing
