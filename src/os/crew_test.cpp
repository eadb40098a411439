#include "os/crew.h"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

void run_lists(Crew& crew) {
  for (std::size_t count = 0; count < 300; count += 7) {
    std::vector<int> runs(count);
    crew.for_each(count, [&](std::size_t index) { ++runs[index]; });
    EXPECT_THAT(runs, testing::Each(1));
    const auto fail_once = [](std::size_t index) {
      if (index == 50) throw std::runtime_error("a bad page");
    };
    EXPECT_THROW(crew.for_each(100, fail_once), std::runtime_error);
  }
}

TEST(Crew, RunsEachTaskOfTwoCallersOnceAndGoesOnAfterOneThrows) {
  Crew crew("crew", 3);
  const std::jthread other([&] { run_lists(crew); });
  run_lists(crew);
}

}  // namespace
}  // namespace kestrel
