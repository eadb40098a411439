#include "terminal/runtime/answer_order.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

TEST(AnswerOrder, AReadDoesNotQueueBehindEveryWatch) {
  constexpr int kWatches = 100;
  AnswerOrder order;
  int served = 0;
  std::latch started(kWatches);
  std::vector<std::jthread> watches;
  watches.reserve(kWatches);
  auto held = order.lock();
  for (int watch = 0; watch < kWatches; ++watch) {
    watches.emplace_back([&] {
      started.count_down();
      const auto lock = order.lock_for_watch(Wait::Clock::now() + std::chrono::minutes(1));
      std::this_thread::sleep_for(10ms);
      ++served;
    });
  }
  started.wait();
  std::this_thread::sleep_for(50ms);
  held.unlock();
  std::this_thread::sleep_for(5ms);
  held.lock();
  EXPECT_LT(served, kWatches / 2);
  held.unlock();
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

}  // namespace
}  // namespace kestrel::runtime
