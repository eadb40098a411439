#include "terminal/runtime/departures.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

struct TwoResults : testing::Test {
  std::future<bool> give_later(const Wait& wait) {
    return std::async(std::launch::async,
                      [this, wait] { return departures.passes_at_once(later, false, wait); });
  }

  Departures departures;
  Stamp earlier{1, 5};
  Stamp later{1, 6};
};

TEST_F(TwoResults, TheLaterWaitsForOneThatIsStillBeingMade) {
  const Departures::Work work(departures);
  ASSERT_TRUE(departures.passes_at_once(earlier, false, 0s));
  std::future<bool> overtaking = give_later(1min);
  EXPECT_EQ(overtaking.wait_for(300ms), std::future_status::timeout);
  EXPECT_TRUE(departures.depart(earlier));
  EXPECT_NO_THROW(overtaking.get());
}

TEST_F(TwoResults, WorkThatWaitsHoldsUpNobodyAndIsThenOvertaken) {
  const Departures::Work work(departures);
  ASSERT_TRUE(departures.passes_at_once(earlier, false, 0s));
  departures.give_up_place();
  EXPECT_TRUE(give_later(0s).get());
  EXPECT_FALSE(departures.depart(earlier));
}

TEST_F(TwoResults, TheLaterIsNotWokenByEachOfACrowdBeforeIt) {
  const Departures::Work work(departures);
  ASSERT_TRUE(departures.passes_at_once(earlier, false, 0s));
  const auto begun = Wait::Clock::now();
  auto wakings = std::async(std::launch::async, [this] {
    departures.await_turn(later, 1min);
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  });
  std::jthread([this] {
    for (int each = 0; each < 1000; ++each) {
      departures.await_turn(earlier, 1min);
      departures.depart(earlier);
      std::this_thread::sleep_for(200us);
    }
  }).join();
  departures.depart(earlier);
  const auto woken = wakings.get();
  // It also looks twenty times a second, and may wait for the lock then.
  EXPECT_LT(woken, 100 + (Wait::Clock::now() - begun) / 10ms);
}

TEST_F(TwoResults, AWaitForATurnEndsAtItsDeadlineAndWhenCancelled) {
  const Departures::Work work(departures);
  ASSERT_TRUE(departures.passes_at_once(earlier, false, 0s));
  std::stop_source stop;
  stop.request_stop();
  EXPECT_THROW(give_later({1min, stop.get_token()}).get(), Cancelled);
  EXPECT_THROW(give_later(0s).get(), Unavailable);
}

}  // namespace
}  // namespace kestrel::runtime
