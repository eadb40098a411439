#include "base/os/thread_pool.h"

#include <gmock/gmock.h>

namespace kestrel::os {
namespace {

void run_lists(ThreadPool& pool) {
  for (std::size_t count = 0; count < 300; count += 7) {
    std::vector<int> runs(count);
    pool.for_each(count, [&](std::size_t index) { ++runs[index]; });
    EXPECT_THAT(runs, testing::Each(1));
    const auto fail_once = [](std::size_t index) {
      if (index == 50) throw std::runtime_error("a bad page");
    };
    EXPECT_THROW(pool.for_each(100, fail_once), std::runtime_error);
  }
}

TEST(ThreadPool, RunsEachTaskOfTwoCallersOnceAndGoesOnAfterOneThrows) {
  ThreadPool pool("pool", 3);
  const std::jthread other([&] { run_lists(pool); });
  run_lists(pool);
}

TEST(ThreadPool, LetsATaskShareOutTasksOfItsOwn) {
  ThreadPool pool("pool", 3);
  pool.for_each(5, [&](std::size_t /*index*/) { run_lists(pool); });
}

}  // namespace
}  // namespace kestrel::os
