#include "server/ingest/leader_inbox.h"

#include <gtest/gtest.h>

namespace kestrel::ingest {
namespace {

using namespace std::chrono_literals;

TEST(LeaderInbox, AddsUpTheRealGapsAfterAVersion) {
  LeaderInbox inbox;
  inbox.open(1);
  inbox.began(7, 25ms);
  inbox.began(8, 2ms);
  inbox.began(9, 25ms);
  EXPECT_EQ(inbox.time_since(7), 27ms);
  EXPECT_EQ(inbox.time_since(9), 0ms);
  EXPECT_EQ(inbox.time_since(10), 0ms);

  for (Version version = 10; version < 2000; ++version) inbox.began(version, 25ms);
  EXPECT_EQ(inbox.time_since(1959), 1s);
  EXPECT_GE(inbox.time_since(7), kOnAirDeadline) << "a forgotten version is not taken for a recent one";
  inbox.open(2);
  inbox.began(2000, 25ms);
  EXPECT_EQ(inbox.time_since(1959), 0ms) << "no request of an earlier epoch is taken";
}

}  // namespace
}  // namespace kestrel::ingest
