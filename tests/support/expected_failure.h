// A strict expected failure, for a test that shows a known fault of the product.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <exception>
#include <functional>
#include <string>
#include <string_view>

namespace kestrel {

// Passes only while `body` fails an assertion, or throws, with a message that holds `symptom`.
// So the test fails once the fault is mended, and also if the body fails in any other way.
inline void expect_failure(std::string_view symptom, const std::function<void()>& body) {
  testing::TestPartResultArray results;
  {
    using Reporter = testing::ScopedFakeTestPartResultReporter;
    const Reporter reporter(Reporter::INTERCEPT_ALL_THREADS, &results);
    try {
      body();
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what();
    }
  }
  bool has_failed = false;
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    has_failed = has_failed || result.failed();
    if (result.failed() && std::string_view(result.message()).find(symptom) == std::string_view::npos)
      ADD_FAILURE() << "Expected a failure with \"" << symptom << "\", but got:\n" << result.message();
  }
  if (!has_failed) ADD_FAILURE() << "The expected failure is gone. Make this a plain test.";
}

}  // namespace kestrel
