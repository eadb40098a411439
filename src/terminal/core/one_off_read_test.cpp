// Reads that track nothing, and snapshots that are served from tracked records. The rig holds every answer
// against its model.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

/// A warm terminal that holds the whole market.
class OneOffReads : public testing::Test {
 public:
  OneOffReads() {
    rig.loss = 0;
    churn(rig);
    rename_too(rig, 5, 10);
    rig.run(12s);
  }

  /// What the cache gains by a read that is answered at once.
  std::size_t bytes_kept_by(const core::Query& query) {
    const std::size_t before = rig.status().cache_bytes;
    EXPECT_TRUE(rig.read(query, 0s)) << rig.pending.reason;
    return rig.status().cache_bytes - before;
  }

  Rig rig{noisy_store(kRecords, 10), 16'000'000};
};

TEST_F(OneOffReads, LeaveNothingInTheCache) {
  EXPECT_EQ(bytes_kept_by({.keys = rig.some_keys(3000, kRecords + 100)}), 0U);
  EXPECT_EQ(bytes_kept_by({.keys = rig.some_keys(500, kRecords), .fields = {{"name", "bid"}}}), 0U);
  const core::PinId pin = rig.pin({.with_first_answer = true});
  for (int step = 0; step < 3; ++step, rig.run(200ms))
    EXPECT_EQ(bytes_kept_by({.keys = rig.some_keys(500, kRecords), .pin = pin}), 0U) << step;
}

TEST_F(OneOffReads, AreTrackedOnceTheyAreRepeated) {
  core::Query query{.keys = rig.some_keys(500, kRecords)};
  EXPECT_EQ(bytes_kept_by(query), 0U);
  rig.run(500ms);
  query.keys.resize(490);
  EXPECT_GT(bytes_kept_by(query), 490 * 100U);
}

TEST_F(OneOffReads, ThatStayOpenFollowEditsMovesAndNewFields) {
  const core::ReadId read = rig.terminal->open({.keys = rig.some_keys(2000, kRecords)});
  for (int round = 0; round < 100; ++round) {
    if (round == 80) rig.add_field("added");
    rig.run(round == 80 ? 1s : 50ms);
    ASSERT_TRUE(rig.await(read, 0s)) << rig.pending.reason;
  }
}

TEST_F(OneOffReads, ThatStayOpenAreNotServedAcrossAGapThatWasNotRepaired) {
  rig.traffic = [] { return std::vector<Command>(); };
  const core::ReadId read = rig.terminal->open({.keys = {numbered_key(kRecords + 7)}});
  ASSERT_TRUE(rig.await(read, 0s));
  rig.loss = 1;
  rig.commit_now({set_bid(numbered_key(kRecords + 7), 5)});
  rig.run(kLongestRepairWindow + 5s);
  rig.loss = 0;
  EXPECT_TRUE(rig.await(read, 30s)) << rig.pending.reason;
  EXPECT_EQ(rig.status().gaps_abandoned, 1U);
}

/// A terminal that holds few of the names, on air with no old values. The followed records' names never rest,
/// and change their length, so that no report can undo them.
class FollowedKeys : public testing::Test {
 public:
  static constexpr std::size_t kCacheBytes = 2'000'000;
  static constexpr std::uint64_t kRate = 4'000'000;

  FollowedKeys() {
    rig.broadcaster.change_settings(
        {.rate_bits_per_second = kRate, .terminal_cache_bytes = kCacheBytes, .history_share = 0});
    rig.traffic = [this] {
      const auto version = static_cast<std::int64_t>(rig.store.version());
      return std::vector{set_name(second[version % 7], std::to_string(version).append(version % 2, '+')),
                         set_bid(first[version % 5], version)};
    };
    rig.run(25s);
  }

  /// One try of a snapshot of two steps, with some versions between them.
  bool try_both(Duration most) {
    const core::PinId pin = rig.pin({.with_first_answer = true});
    bool finished = rig.read({.keys = first, .pin = pin}, most).has_value();
    rig.run(100ms);
    finished = finished && rig.read({.keys = second, .pin = pin}, most);
    rig.terminal->unpin(pin);
    rig.run(100ms);
    return finished;
  }

  Rig rig{noisy_store(kRecords, 150), kCacheBytes, kRate};
  const std::vector<std::string> first = rig.some_keys(500, kRecords);
  const std::vector<std::string> second = rig.some_keys(500, kRecords);
};

TEST_F(FollowedKeys, TheTriesOfASnapshotAddUpWhereNoOldValuesAir) {
  const Instant began = rig.now;
  const Duration cycle = rig.status().cycle;
  std::size_t aborts = 0;
  while (!try_both(60s)) {
    ASSERT_EQ(rig.pending.condition, core::Condition::kAborted);
    ++aborts;
    ASSERT_LT(rig.now - began, 4 * cycle);
  }
  EXPECT_GT(aborts, 0U);
}

TEST_F(FollowedKeys, SnapshotsThatBeginAlikeAndGoOnDifferentlyAllFinish) {
  std::vector<std::vector<std::string>> branches{rig.some_keys(200, kRecords), rig.some_keys(200, kRecords)};
  const auto try_branch = [&](const std::vector<std::string>& keys) {
    const core::PinId pin = rig.pin({.with_first_answer = true});
    // No try lasts long enough to collect its records by itself.
    const bool finished =
        rig.read({.keys = {first[0]}, .pin = pin}, 60s) && rig.read({.keys = keys, .pin = pin}, 200ms);
    rig.terminal->unpin(pin);
    rig.read({.keys = rig.some_keys(1500, kRecords)}, 0s);  // It crowds out records that are merely recent.
    return finished;
  };
  const Instant end = rig.now + 3 * rig.status().cycle;
  while (!branches.empty()) {
    ASSERT_LT(rig.now, end);
    std::erase_if(branches, try_branch);
  }
}

TEST_F(FollowedKeys, TheTriesAddUpInAnyStepAndInAScan) {
  rig.traffic = [this] {
    const std::string name = noise(rig.random, 150);
    return std::vector{set_name(numbered_key(rig.random() % 40 * 500), name)};
  };
  const auto try_all = [this] {
    const core::PinId pin = rig.pin({.with_first_answer = true});
    bool finished = true;
    for (std::size_t step = 0; step < 40 && finished; ++step) {
      finished = rig.read({.prefix = numbered_key(step * 500), .limit = 1, .pin = pin}, 60s).has_value();
      rig.run(25ms);
    }
    rig.terminal->unpin(pin);
    return finished;
  };
  for (int tries = 0; !try_all(); ++tries) ASSERT_LT(tries, 40) << rig.pending.reason;
}

TEST_F(FollowedKeys, SnapshotsThatWantMoreThanTheRoomForTheirRecordsFinishOneAfterAnother) {
  struct Caller {
    std::array<std::vector<std::string>, 2> steps;
    std::size_t step = 0;
    core::PinId pin = 0;
    core::ReadId read = 0;
  };
  std::vector<Caller> callers(6);
  const auto open = [this](Caller& caller, std::size_t step) {
    if (step == 0) caller.pin = rig.pin({.with_first_answer = true});
    caller.read = rig.terminal->open({.keys = caller.steps[caller.step = step], .pin = caller.pin});
  };
  std::vector<std::string> busy;
  for (Caller& caller : callers) {
    caller.steps = {rig.some_keys(400, kRecords), rig.some_keys(400, kRecords)};
    busy.insert(busy.end(), caller.steps[1].begin(), caller.steps[1].begin() + 40);
    open(caller, 0);
  }
  rig.traffic = [&] {
    std::vector<Command> commands;
    while (commands.size() < 20)
      commands.push_back(set_name(busy[rig.random() % busy.size()], std::to_string(rig.store.version())));
    return commands;
  };
  const auto finishes = [&](Caller& caller) {
    const bool answered = rig.await(caller.read, 0s).has_value();
    if (!answered && rig.pending.condition != core::Condition::kAborted) return false;
    rig.terminal->close(caller.read);
    if (!answered || caller.step == 1) rig.terminal->unpin(caller.pin);
    if (answered && caller.step == 1) return true;
    rig.run(100ms);
    open(caller, answered ? 1 : 0);
    return false;
  };
  const Instant end = rig.now + std::ssize(callers) * 3 * rig.status().cycle;
  for (; !callers.empty(); rig.run(100ms)) {
    ASSERT_LT(rig.now, end) << callers.size() << " are left";
    for (auto caller = callers.begin(); caller != callers.end();)
      caller = finishes(*caller) ? callers.erase(caller) : std::next(caller);
  }
}

TEST_F(FollowedKeys, AStandingPortfolioIsAnsweredAtOnceWhateverElseIsRead) {
  const core::ReadId watch = rig.terminal->open({.keys = first, .watch = true});
  for (int tries = 0; !try_both(60s); ++tries) ASSERT_LT(tries, 20);
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(rig.read({.keys = rig.some_keys(800, kRecords)}, 60s));
    EXPECT_TRUE(try_both(0s)) << rig.pending.reason;
  }
  // Its records go with its watch.
  rig.terminal->close(watch);
  ASSERT_TRUE(rig.read({.keys = rig.some_keys(1500, kRecords)}, 60s));
  EXPECT_FALSE(try_both(0s));
}

TEST_F(FollowedKeys, ASnapshotSeesAWatchedKeyWhereItWas) {
  const core::ReadId watch = rig.terminal->open({.keys = second, .watch = true});
  ASSERT_TRUE(rig.await(watch, 60s));
  const core::PinId pin = rig.pin();
  rig.commit_now({delete_key(second.back())});
  rig.run(200ms);
  // With no old keys on air, it may also abort.
  const auto answer = rig.read({.keys = {second.back()}, .fields = {{"bid"}}, .pin = pin}, 10s);
  EXPECT_TRUE(!answer || answer->table.present(0));
  EXPECT_TRUE(rig.read({.keys = {second.begin(), second.begin() + 7}, .pin = pin}, 0s)) << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
