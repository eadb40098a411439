// A forked child shares its parent's sockets, and has none of its threads. If it used a terminal that it had
// inherited, the two would take each other's packets and replies.
#pragma once

#include "base/os/forks.h"
#include "kestrel/status.h"

namespace kestrel::runtime {

class OwningProcess {
 public:
  [[nodiscard]] bool is_this_one() const { return os::fork_depth() == depth_; }
  void refuse_others() const {
    if (!is_this_one()) throw Refused("a terminal does not survive fork: open another in this process");
  }

 private:
  unsigned depth_ = os::fork_depth();
};

void keep_for_ever(std::shared_ptr<void> inherited);

/// A forked child never ends the result. That would wait for threads that the child lacks.
template <class Object>
std::shared_ptr<Object> for_this_process(std::shared_ptr<Object> object) {
  Object* const address = object.get();
  return {address, [held = std::move(object), process = OwningProcess()](Object*) mutable {
            if (!process.is_this_one()) keep_for_ever(held);
            held.reset();
          }};
}

}  // namespace kestrel::runtime
