// Spreads numbered pieces of work over threads.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <vector>

namespace kestrel::lab::simulate {

/// Passes on what `work` throws, once every thread has ended.
inline void for_each_number(std::size_t count, std::size_t threads,
                            const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> workers;
  while (workers.size() < threads) {
    workers.push_back(std::async(std::launch::async, [&] {
      for (std::size_t number = next++; number < count; number = next++) work(number);
    }));
  }
  for (auto& worker : workers) worker.get();
}

}  // namespace kestrel::lab::simulate
