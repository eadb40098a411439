#include "base/os/background_thread.h"

#include <pthread.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <optional>
#include <thread>

#include "base/os/clock.h"
#include "base/os/waits.h"

namespace kestrel::os {
namespace {

using namespace std::chrono_literals;

/// A thread that yields an idle core has it back within this long.
constexpr Duration kIdleYield = 300us;
/// The scheduler may ignore a yield from a thread that has been asleep.
constexpr int kYields = 4;
constexpr Duration kBetweenLooks = 20ms;

bool core_is_idle() {
  const Instant began = local_now();
  for (int count = 0; count < kYields && local_now() - began < kIdleYield; ++count) std::this_thread::yield();
  return local_now() - began < kIdleYield;
}

struct IdleWorker {
  IdleWorker() = default;
  IdleWorker(const IdleWorker&) = delete;
  IdleWorker& operator=(const IdleWorker&) = delete;
  ~IdleWorker() { stop.request_stop(); }

  std::stop_source stop;
  std::optional<boost::asio::thread_pool> pool;
};

}  // namespace

Executor background_thread(const char* name, Duration patience) {
  return [name, patience, worker = std::make_shared<IdleWorker>()](std::function<void()> job) {
    if (!worker->pool)
      boost::asio::post(worker->pool.emplace(1), [name] { pthread_setname_np(pthread_self(), name); });
    boost::asio::post(*worker->pool, [patience, stop = worker->stop.get_token(), job = std::move(job)] {
      for (const Instant latest = local_now() + patience; local_now() < latest && !core_is_idle();) {
        if (stopped_during(kBetweenLooks, stop)) return;
      }
      job();
    });
  };
}

}  // namespace kestrel::os
