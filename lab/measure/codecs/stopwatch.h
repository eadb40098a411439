// Processor time of this thread, which other work on the machine disturbs less than elapsed time.
#pragma once

#include <ctime>

namespace kestrel::lab::codecs {

template <typename Work>
double seconds_taken(const Work& work) {
  const auto now = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  };
  const double start = now();
  work();
  return now() - start;
}

}  // namespace kestrel::lab::codecs
