// Checks of our own rules, in every build. Bad outside input is an InputError, never an assertion.
#pragma once

namespace kestrel {
inline namespace record {

/// Says where on standard error, and aborts. A server that stops costs time, and one that goes on may lie.
[[noreturn]] void assertion_failed(const char* condition, const char* file, int line);

}  // namespace record
}  // namespace kestrel

#define KESTREL_ASSERT(condition) \
  ((condition) ? void() : ::kestrel::assertion_failed(#condition, __FILE__, __LINE__))
