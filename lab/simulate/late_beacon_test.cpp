#include <gtest/gtest.h>

#include "lab/simulate/story.h"

namespace kestrel::lab::simulate {
namespace {

class LateBeacon : public testing::Test, public Story {};

// A sender's first beacon names no version.
TEST_F(LateBeacon, DoesNotBringBackALongerCycleWhateverVersionItNames) {
  await_answer(15s);
  fate = [](const wire::Frame&) { return 0s; };
  for (const bool late_one_is_first : {true, false}) {
    std::size_t beacons = 0;
    alter = [&](wire::Frame& frame) {
      auto* beacon = std::get_if<wire::BeaconFrame>(&frame);
      if (beacon == nullptr) return;
      const bool is_late = ++beacons % 2 == 0;
      if (is_late == late_one_is_first) beacon->version = 0;
      if (is_late) std::tie(beacon->latest, beacon->cycle) = std::pair(beacon->latest - 2s, 100s);
      if (is_late && !late_one_is_first) beacon->version -= 20;
    };
    for (const Time end = now + 3s; now < end; run(kStep)) ASSERT_LT(desk.status(now).cycle, 100s);
    ASSERT_GE(beacons, 4);
  }
}

TEST_F(LateBeacon, DoesNotLengthenTheCycleBetweenTwoCommits) {
  await_answer(15s);
  fate = [](const wire::Frame&) { return 0s; };
  std::optional<FeedTime> latest;
  std::size_t beacons = 0;
  alter = [&](wire::Frame& frame) {
    auto* beacon = std::get_if<wire::BeaconFrame>(&frame);
    if (beacon == nullptr) return;
    if (++beacons % 2 == 1) latest = beacon->latest;
    if (beacons % 2 == 0) std::tie(beacon->latest, beacon->cycle) = std::pair(latest.value(), 100s);
  };
  for (const Time end = now + 3s; now < end; run(kStep)) ASSERT_LT(desk.status(now).cycle, 100s);
  ASSERT_GE(beacons, 4);
}

}  // namespace
}  // namespace kestrel::lab::simulate
