#include "server/cluster/join_patience.h"

#include <gtest/gtest.h>

namespace kestrel::cluster {
namespace {

using namespace std::chrono_literals;

/// How long a join lasts whose copy comes in pieces for `copy`, and then stops.
Duration length_of_join(const std::optional<MemberStatus>& sponsor, Duration copy) {
  const Instant began(1h);
  JoinPatience patience(false, began);
  Duration passed{};
  for (; patience.bears_with(sponsor, began + passed) && !patience.is_stuck(began + passed);
       passed += 500ms) {
    if (passed < copy && passed % 3s == 0s) patience.progressed(began + passed);
  }
  return passed;
}

TEST(JoinPatience, LastsWhileACopyCrowdsOutTheSponsorsAnswers) {
  EXPECT_GT(length_of_join(std::nullopt, 5min), 5min);
  EXPECT_LT(length_of_join(std::nullopt, 5min), 5min + 10s);
}

TEST(JoinPatience, LastsAsLongAsASlowCopy) {
  MemberStatus sponsor;
  sponsor.writes = true;
  EXPECT_GT(length_of_join(sponsor, 5min), 5min);
  EXPECT_LT(length_of_join(sponsor, 5min), 7min);
}

TEST(JoinPatience, EndsSoonIfTheSponsorIsDarkOrCannotWrite) {
  EXPECT_LT(length_of_join(std::nullopt, 0s), 2s);
  EXPECT_LT(length_of_join(MemberStatus(), 5min), 2s);
}

}  // namespace
}  // namespace kestrel::cluster
