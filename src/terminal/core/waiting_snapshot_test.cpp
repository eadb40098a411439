// A snapshot in a market beyond the cache, whose reports are large enough to evict many pages.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

class SnapshotThatWaits : public testing::Test {
 public:
  SnapshotThatWaits() {
    rename_too(rig, 12, 200);
    rig.run(40s);
  }

  void begin(core::PinStart start = {.with_first_answer = true}) {
    pin = rig.pin(start);
    ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}, .fields = {{"bid"}}, .pin = pin}, 5s));
  }
  core::Query step() { return {.keys = rig.some_keys(200, kRecords), .pin = pin}; }
  /// Takes a step that waits for most of a turn, and gives the most that all but pages took meanwhile.
  std::size_t most_bytes_besides_pages() {
    std::size_t most = 0;
    const core::ReadId read = rig.terminal->open(step());
    for (int looks = 0; !rig.await(read, 500ms) && looks < 100; ++looks)
      most = std::max<std::size_t>(most, rig.status().cache_bytes - rig.status().page_bytes);
    EXPECT_TRUE(rig.await(read, 0s)) << rig.pending.reason;
    rig.terminal->close(read);
    return most;
  }

  Rig rig{noisy_store(2 * kRecords, 200), 2'000'000};
  core::PinId pin = 0;
};

TEST_F(SnapshotThatWaits, HoldsFewReportsAndAFurtherStepAbortsRatherThanGuess) {
  begin();
  EXPECT_LT(most_bytes_besides_pages(), rig.settings.cache_bytes * 2 / 5);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(200, kRecords), .fields = {{"bid"}}, .pin = pin}, 1s));
  EXPECT_FALSE(rig.read(step(), 120s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kAborted);
}

TEST_F(SnapshotThatWaits, FinishesAfterAPauseOfHalfACycle) {
  begin();
  rig.run(rig.status().cycle / 2);
  EXPECT_TRUE(rig.read(step(), 120s)) << rig.pending.reason;
}

TEST_F(SnapshotThatWaits, KeepsTheReportsOfOneThatHasPausedAtTheSameVersion) {
  const core::PinId paused = rig.pin();
  begin({});
  most_bytes_besides_pages();
  pin = paused;
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(200, 500), .pin = pin}, 120s)) << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
