#include "base/os/forks.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <list>
#include <mutex>

namespace kestrel::os {
namespace {

struct Inheritance {
  std::mutex mutex;
  std::list<int> withheld;
  unsigned depth = 0;  ///< Only a new child, which has one thread, changes it.

  void begin_child() {
    ++depth;
    const int nothing = withheld.empty() ? -1 : open("/dev/null", O_RDONLY | O_CLOEXEC);
    if (nothing >= 0) {
      for (const int descriptor : withheld) dup3(nothing, descriptor, O_CLOEXEC);
      close(nothing);
    }
    // The child may close them and use their numbers again.
    for (int& descriptor : withheld) descriptor = -1;
    mutex.unlock();
  }
};

Inheritance& inheritance() {
  static Inheritance* const kOnly = [] {
    pthread_atfork([] { inheritance().mutex.lock(); }, [] { inheritance().mutex.unlock(); },
                   [] { inheritance().begin_child(); });
    return new Inheritance();
  }();
  return *kOnly;
}

}  // namespace

unsigned fork_depth() { return inheritance().depth; }

KeptFromChildren keep_from_children(int descriptor) {
  Inheritance& all = inheritance();
  const std::lock_guard lock(all.mutex);
  return {&all, [place = all.withheld.insert(all.withheld.end(), descriptor)](Inheritance* from) {
            const std::lock_guard dropping(from->mutex);
            from->withheld.erase(place);
          }};
}

}  // namespace kestrel::os
