// What the library makes of the kernel's word on its clock, and of the correction in its state folder.
#include <sys/timex.h>

#include "terminal/runtime/state_folder.h"
#include "terminal/runtime/test_feed.h"

namespace {
std::atomic<bool> kernel_says_synchronised = false;  // NOLINT(*-avoid-non-const-global-variables)
}

/// Takes the C library's place in this program, so that no test depends on whether the machine runs NTP.
extern "C" int adjtimex(
    timex* state) noexcept {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  state->maxerror = 20'000;
  return kernel_says_synchronised ? TIME_OK : TIME_ERROR;
}

namespace kestrel::client_testing {
namespace {

using namespace std::chrono_literals;

class OutdatedCorrection : public testing::Test {
 protected:
  OutdatedCorrection() { folder().save_floor({.clock_correction = 1h}); }
  void TearDown() override { kernel_says_synchronised = false; }

  runtime::StateFolder folder() { return {feed.state("floor").parent_path(), TestFeed::kFeed}; }

  void expect_an_answer() {
    const Answer answer = Terminal(feed.file(), options).read(moving_bids(), kPatience);
    expect_bids_at(answer, answer.stamp.version);
    EXPECT_LT(std::chrono::abs(folder().load_floor().clock_correction), 1s);
  }

  TestFeed feed;
  TerminalOptions options = feed.options();
};

TEST_F(OutdatedCorrection, IsDroppedByAFreeRunningTerminalOnlyWhenTold) {
  {
    Terminal skewed(feed.file(), options);
    const Watch watch = skewed.watch(moving_bids());
    for (Cause cause = Cause::kNone; cause != Cause::kClockSkew;) {
      const WatchUpdate update = watch.next(kPatience).value();
      ASSERT_FALSE(update.answer);
      cause = update.progress.cause;
    }
  }
  options.trusts_clock = true;
  expect_an_answer();
}

TEST_F(OutdatedCorrection, IsDroppedByItselfIfItIsNegative) {
  folder().save_floor({.clock_correction = -1h});
  expect_an_answer();
}

TEST_F(OutdatedCorrection, YieldsToASynchronisedClock) {
  kernel_says_synchronised = true;
  expect_an_answer();
}

TEST_F(OutdatedCorrection, IsDroppedFromTheFirstFormatWhoseFloorIsKept) {
  Bytes bytes;
  Writer out(bytes);
  out.fixed(Lineage{3});
  out.fixed(std::int64_t{123'456});
  out.fixed(Duration(-12s).count());
  out.fixed(std::uint32_t{4});
  os::write_checked_file(feed.state("floor"), {"version floor", 1}, bytes);
  const auto fields = [&] {
    const core::Remembered saved = folder().load_floor();
    return std::tuple(saved.lineage, saved.floor, saved.clock_correction, saved.key_serial,
                      saved.drift_allowance, saved.floor_version, saved.set_back, saved.borrowed);
  };
  EXPECT_EQ(fields(), std::tuple(3U, FeedTime(123'456ns), 0s, 4U, 0s, UINT64_MAX, 0s, 0s));

  folder().save_floor({3, FeedTime(7s), -12s, 4, 5s, 600, 8s, 9s});
  EXPECT_EQ(fields(), std::tuple(3U, FeedTime(7s), -12s, 4U, 5s, 600U, 8s, 9s));
}

}  // namespace
}  // namespace kestrel::client_testing
