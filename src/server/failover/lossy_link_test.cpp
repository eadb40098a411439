// A link that drops a little of every sender's air, as one does that bunches packets past its rate.
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "server/failover/link_health.h"

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;

class LossyLink : public testing::Test {
 protected:
  /// Monitors hear every report, through repair where they count holes.
  int handovers_in(Duration span, std::uint32_t holes) {
    int handovers = 0;
    for (const Instant end = now + span; now < end; now += 100ms) {
      link.committed({.version = ++version}, true, now);
      const Version heard = version - std::min<Version>(version, delay / 100ms);
      link.heard({heard, 0}, heard, now);
      link.holes_counted(holes, now);
      if (link.judge(100ms, now) != LinkHealth::Verdict::kHandOver) continue;
      ++handovers;
      link.epoch_began();
      link.sending_from(now);
    }
    return handovers;
  }

  LinkHealth link{{}};
  Instant now{1h};
  Version version = 0;
  Duration delay{};
};

TEST_F(LossyLink, HandoversThatDoNotHelpGrowRare) {
  EXPECT_EQ(handovers_in(90s, 10), 2) << "the third server's uplink may be the only good one";
  EXPECT_LE(handovers_in(30min, 10), 4);
}

TEST_F(LossyLink, LossThatReturnsAfterACalmIsActedOnAtOnce) {
  handovers_in(20min, 10);
  EXPECT_EQ(handovers_in(61s, 0), 0);
  EXPECT_EQ(handovers_in(1s, 10), 1);
}

// A congested uplink delays what it does not drop, so nearby monitors seem distant.
TEST_F(LossyLink, BehindALongQueueCausesAHandoverOnceItLasts) {
  ASSERT_EQ(handovers_in(5s, 0), 0);
  delay = 400ms;
  ASSERT_EQ(handovers_in(3s, 0), 0);
  EXPECT_EQ(handovers_in(2s, 1), 0);
  EXPECT_EQ(handovers_in(2s, 10), 0);
  EXPECT_EQ(handovers_in(2s, 3), 0) << "the count wavers";
  EXPECT_EQ(handovers_in(5s, 10), 1);
  EXPECT_LE(handovers_in(30min, 10), 5);
}

TEST_F(LossyLink, ShortStormsAtDistantMonitorsCauseNoHandover) {
  delay = 300ms;
  for (int storm = 0; storm < 20; ++storm) {
    EXPECT_EQ(handovers_in(4s, 0), 0);
    EXPECT_EQ(handovers_in(9s, 10), 0);
  }
}

TEST_F(LossyLink, CausesNoHandoverIfEverySenderSharesIt) {
  expect_failure("handed over", [&] { EXPECT_EQ(handovers_in(30s, 10), 0) << "it handed over"; });
}

}  // namespace
}  // namespace kestrel::failover
