// Spreads numbered pieces of work over threads.
#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <vector>

namespace kestrel::lab {

/// Those that this process may run on.
inline std::size_t allowed_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  return static_cast<std::size_t>(CPU_COUNT(&allowed));
}

/// Passes on what `work` throws, once every thread has ended.
inline void for_each_number(std::size_t count, std::size_t threads,
                            const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> workers;
  while (workers.size() < std::min(threads, count)) {
    workers.push_back(std::async(std::launch::async, [&] {
      for (std::size_t number = next++; number < count; number = next++) work(number);
    }));
  }
  for (auto& worker : workers) worker.get();
}

inline void for_each_number(std::size_t count, const std::function<void(std::size_t)>& work) {
  for_each_number(count, allowed_cores(), work);
}

}  // namespace kestrel::lab
