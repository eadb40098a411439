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
// So the test fails once the fault is mended, and also if the body fails only in some other way.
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
  std::string failures;
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (result.failed()) failures += std::string(result.message()) + "\n";
  }
  if (failures.empty()) {
    ADD_FAILURE() << "The expected failure is gone. Make this a plain test.";
  } else if (failures.find(symptom) == std::string::npos) {
    ADD_FAILURE() << "Expected a failure with \"" << symptom << "\", but got:\n" << failures;
  }
}

}  // namespace kestrel
