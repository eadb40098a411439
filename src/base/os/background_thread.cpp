#include "base/os/background_thread.h"

#include <pthread.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <optional>

namespace kestrel::os {

Executor background_thread(const char* name) {
  return
      [name, pool = std::make_shared<std::optional<boost::asio::thread_pool>>()](std::function<void()> job) {
        if (!*pool) boost::asio::post(pool->emplace(1), [name] { pthread_setname_np(pthread_self(), name); });
        boost::asio::post(**pool, std::move(job));
      };
}

}  // namespace kestrel::os
