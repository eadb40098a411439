#include "expected_failure.h"

#include <stdexcept>

namespace kestrel {
namespace {

TEST(ExpectedFailure, PassesWhileTheBodyFailsWithTheSymptom) {
  expect_failure("too late", [] { EXPECT_LT(2, 1) << "too late"; });
  expect_failure("too late", [] { ASSERT_LT(2, 1) << "too late"; });
  expect_failure("too late", [] { throw std::runtime_error("far too late"); });
}

TEST(ExpectedFailure, FailsOnceTheBodyPasses) {
  EXPECT_NONFATAL_FAILURE_ON_ALL_THREADS(expect_failure("too late", [] { SUCCEED() << "too late"; }),
                                         "is gone");
}

TEST(ExpectedFailure, FailsIfTheBodyFailsInAnotherWay) {
  EXPECT_NONFATAL_FAILURE_ON_ALL_THREADS(expect_failure("too late", [] { FAIL() << "too early"; }),
                                         "too early");
}

TEST(ExpectedFailure, FailsIfTheBodyAlsoFailsInAnotherWay) {
  const auto fail_twice = [] {
    ADD_FAILURE() << "too late";
    ADD_FAILURE() << "wrong";
  };
  EXPECT_NONFATAL_FAILURE_ON_ALL_THREADS(expect_failure("too late", fail_twice), "wrong");
}

}  // namespace
}  // namespace kestrel
