#include "base/record/assert.h"

#include <fmt/core.h>

#include <cstdlib>

namespace kestrel {
inline namespace record {

void assertion_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: a bug in Kestrel Feed: expected {}\n", file, line, condition);
  std::abort();
}

}  // namespace record
}  // namespace kestrel
