#include "base/os/background_thread.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

namespace kestrel::os {
namespace {

TEST(BackgroundThread, HasItsCallersPriority) {
  const auto priority = [] { return std::pair(sched_getscheduler(0), getpriority(PRIO_PROCESS, 0)); };
  const Executor executor = background_thread("test");
  Job<std::pair<int, int>> job(executor, priority);
  EXPECT_EQ(job.take(), priority());
}

TEST(BackgroundThread, BeginsNoJobWhileItsCoreIsBusy) {
  std::jthread([] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    std::vector<std::jthread> busy(2);
    for (std::jthread& thread : busy) {
      thread = std::jthread([](const std::stop_token& stop) {
        while (!stop.stop_requested()) continue;
      });
    }
    const Executor executor = background_thread("test");
    Job<bool> job(executor, [] { return true; });
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    EXPECT_FALSE(job.done());
    busy.clear();
    EXPECT_TRUE(job.take());
  }).join();
}

}  // namespace
}  // namespace kestrel::os
