#include "terminal/runtime/precedence.h"

#include <gtest/gtest.h>

#include <future>

namespace kestrel::runtime {
namespace {

TEST(Precedence, AQuickStepPassesTheSlowOnesThatAreQueueing) {
  Precedence precedence;
  std::optional<Precedence::Step> slow(std::in_place, precedence, false);
  std::future<void> queued =
      std::async(std::launch::async, [&] { const Precedence::Step step(precedence, false); });
  { const Precedence::Step quick(precedence, true); }
  EXPECT_EQ(queued.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  slow.reset();
}

TEST(Precedence, ASlowStepGivesWayToAQuickCallButNotForEver) {
  Precedence precedence;
  const Precedence::Step quick(precedence, true);
  const Instant began = os::local_now();
  const Precedence::Step slow(precedence, false);
  EXPECT_GE(os::local_now() - began, std::chrono::milliseconds(10));
}

}  // namespace
}  // namespace kestrel::runtime
