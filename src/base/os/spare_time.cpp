#include "base/os/spare_time.h"

#include <sched.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <optional>

namespace kestrel::os {

Executor spare_time_executor(const char* name) {
  return
      [name, pool = std::make_shared<std::optional<boost::asio::thread_pool>>()](std::function<void()> job) {
        if (!*pool) {
          boost::asio::post(pool->emplace(1), [name] {
            pthread_setname_np(pthread_self(), name);
            const sched_param none{};
            pthread_setschedparam(pthread_self(), SCHED_IDLE, &none);
          });
        }
        boost::asio::post(**pool, std::move(job));
      };
}

}  // namespace kestrel::os
