#include "terminal/runtime/line_comparison.h"

#include <gtest/gtest.h>

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

TEST(LineComparison, NamesThePortThatOneLineLacksUntilItReturns) {
  LineComparison lines;
  for (auto now = 1000ms; now < 9s; now += 100ms) {
    for (const bool is_report : {false, true}) lines.hear(0, is_report, now);
    lines.hear(1, false, now);
  }
  EXPECT_TRUE(lines.lacks(1, true));
  EXPECT_FALSE(lines.lacks(1, false) || lines.lacks(0, true) || lines.lacks(0, false));
  lines.hear(1, true, 9s);
  EXPECT_FALSE(lines.lacks(1, true));
}

TEST(LineComparison, BlamesNeitherForAFadeOfBoth) {
  LineComparison lines;
  lines.hear(1, true, 1s);
  lines.hear(0, true, 2s);
  for (auto now = 60'000ms; now < 61s; now += 1ms) lines.hear(0, true, now);
  EXPECT_FALSE(lines.lacks(1, true));
}

}  // namespace
}  // namespace kestrel::runtime
