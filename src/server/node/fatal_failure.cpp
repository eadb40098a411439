#include "server/node/fatal_failure.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdlib>
#include <exception>

namespace kestrel::node {

void exit_on_uncaught_failure() {
  std::set_terminate([] {
    std::array<char, 16> thread{};
    pthread_getname_np(pthread_self(), thread.data(), thread.size());
    try {
      if (std::current_exception()) throw;
    } catch (const std::exception& failure) {
      spdlog::error("stopping, since the thread {} failed: {}", thread.data(), failure.what());
      spdlog::default_logger()->flush();
      std::_Exit(EXIT_FAILURE);
    }
    std::abort();
  });
}

}  // namespace kestrel::node
