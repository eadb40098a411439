#include "base/os/background_thread.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

namespace kestrel::os {
namespace {

TEST(BackgroundThread, HasItsCallersPriority) {
  const auto priority = [] { return std::pair(sched_getscheduler(0), getpriority(PRIO_PROCESS, 0)); };
  const Executor executor = background_thread("test");
  Job<std::pair<int, int>> job(executor, priority);
  EXPECT_EQ(job.take(), priority());
}

}  // namespace
}  // namespace kestrel::os
