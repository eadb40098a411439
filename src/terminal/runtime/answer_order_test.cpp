#include "terminal/runtime/answer_order.h"

#include <gtest/gtest.h>

#include <future>
#include <semaphore>

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

TEST(AnswerOrder, AReadDoesNotQueueBehindEveryWatch) {
  // While a read holds the lock, one watch at most may wait for it. The others wait for their turn, which
  // shows because only that wait has a deadline.
  constexpr int kWatches = 100;
  AnswerOrder order;
  std::counting_semaphore<kWatches> turned_away(0);
  std::vector<std::jthread> watches(kWatches);
  const auto held = order.lock();
  for (std::jthread& watch : watches) {
    watch = std::jthread([&] {
      if (!order.lock_for_watch(Wait::Clock::now())) turned_away.release();
    });
  }
  for (int watch = 1; watch < kWatches; ++watch) ASSERT_TRUE(turned_away.try_acquire_for(1min)) << watch;
}

TEST(AnswerOrder, AWatchGivesUpItsPlaceInTheQueueAtItsDeadline) {
  AnswerOrder order;
  const auto gets_a_turn = [&] {
    return std::async(std::launch::async,
                      [&] { return order.lock_for_watch(Wait::Clock::now()).has_value(); })
        .get();
  };
  {
    const auto busy = order.lock_for_watch(Wait::Clock::now());
    ASSERT_TRUE(busy);
    EXPECT_FALSE(gets_a_turn());
  }
  EXPECT_TRUE(gets_a_turn());
}

TEST(AnswerOrder, OthersHaveATurnBetweenTwoReservations) {
  using namespace std::chrono_literals;
  AnswerOrder order;
  ASSERT_TRUE(order.may_reserve());
  order.reserve(1h);
  EXPECT_FALSE(order.may_reserve());
  const auto released = Wait::Clock::now();
  order.release();
  while (!order.may_reserve()) ASSERT_LT(Wait::Clock::now(), released + 1min);
  EXPECT_GE(Wait::Clock::now(), released + 20ms);
}

}  // namespace
}  // namespace kestrel::runtime
