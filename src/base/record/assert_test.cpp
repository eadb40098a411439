#include "base/record/assert.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(AssertDeathTest, EvaluatesOnceAndNamesWhatFailed) {
  int count = 0;
  const auto next = [&] { return ++count; };
  KESTREL_ASSERT(next() == 1);
  EXPECT_EQ(count, 1);
  EXPECT_DEATH(KESTREL_ASSERT(next() == 1), R"(assert_test.cpp:[0-9]+: .* expected next\(\) == 1)");
}

}  // namespace
}  // namespace kestrel
