// A forked child shares its parent's sockets, and has none of its threads. If it used a terminal that it had
// inherited, the two would take each other's packets and replies.
#pragma once

#include <unistd.h>

#include "kestrel/status.h"

namespace kestrel::runtime {

class OwningProcess {
 public:
  [[nodiscard]] bool is_this_one() const { return getpid() == id_; }
  void refuse_others() const {
    if (!is_this_one()) throw Refused("a terminal does not survive fork: open another in this process");
  }

 private:
  pid_t id_ = getpid();
};

}  // namespace kestrel::runtime
