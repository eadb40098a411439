#include "terminal/runtime/reading_pace.h"

#include <gtest/gtest.h>

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

TEST(ReadingPace, IsFrequentOnlyWhileReadsGoOnWithoutAPause) {
  ReadingPace pace;
  Instant now(1h);
  for (int read = 0; read < 10; ++read) EXPECT_FALSE(pace.is_frequent_with(now += 5ms));
  for (int read = 0; read < 10; ++read) EXPECT_FALSE(pace.is_frequent_with(now += 200ms));
  EXPECT_FALSE(pace.is_frequent_with(now += 80ms));
  for (int read = 0; read < 10; ++read) EXPECT_TRUE(pace.is_frequent_with(now += 80ms));
  EXPECT_FALSE(pace.is_frequent_with(now += 200ms));
}

}  // namespace
}  // namespace kestrel::runtime
