#include "terminal/core/version_floor.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

struct FloorLead : testing::Test, FeedListener {
  void on_reset() override {}
  void on_new_lineage() override {}
  void on_schema(const Schema& /*schema*/) override {}

  /// Hears versions for 20 s, and gives how often the floor was saved.
  int saves_at(Duration gap) {
    int saves = 0;
    for (const Instant end = now + 20s; now < end; now += gap, head.time += gap, ++head.version) {
      feed.clock().observe_air(head.time, now, 10s);
      if (const std::optional<Remembered> remembered = floor.to_remember(head, now, head.time)) {
        lead = remembered->floor_version - head.version;
        floor.saved(*remembered);
        ++saves;
      }
    }
    return saves;
  }

  Instant now{1h};
  Commit head{.version = 1, .time = FeedTime(500'000h)};
  FollowedFeed feed{{}, {}, now, head.time, *this};
  VersionFloor floor{feed, {}};
  Version lead = 0;
};

TEST_F(FloorLead, FollowsThePaceOfVersions) {
  EXPECT_LE(saves_at(2ms), 13) << "a lead of 400 versions would need 50";
  EXPECT_NEAR(static_cast<double>(lead), 2000, 1);
  EXPECT_LE(saves_at(25ms), 11);
  EXPECT_EQ(lead, 400) << "a restart may have to wait it out";
}

}  // namespace
}  // namespace kestrel::core
