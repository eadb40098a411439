// Marks a job that may take seconds.
#pragma once

#include <functional>

namespace kestrel::broadcast {

/// An executor should run these apart from the coding of pages, since every channel may have one at the same
/// time.
struct LongJob {
  std::function<void()> work;

  void operator()() const { work(); }
};

inline bool is_long(const std::function<void()>& job) { return job.target<LongJob>() != nullptr; }

}  // namespace kestrel::broadcast
