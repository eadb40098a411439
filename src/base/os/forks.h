// What a forked child must not take over from its parent.
#pragma once

#include <memory>

#include "base/os/descriptor.h"

namespace kestrel::os {

/// It is higher in a child than it was in its parent. Unlike getpid, it costs no system call.
unsigned fork_depth();

/// While the result lives, a forked child finds /dev/null in the descriptor's place. So it keeps no lock,
/// port or connection of a parent that has died. Drop the result before closing the descriptor.
using KeptFromChildren = std::shared_ptr<void>;
[[nodiscard]] KeptFromChildren keep_from_children(int descriptor);

/// A descriptor that is kept from children in that way.
class UninheritedDescriptor {
 public:
  UninheritedDescriptor() = default;
  explicit UninheritedDescriptor(Descriptor owned)
      : owned_(std::move(owned)), kept_(keep_from_children(owned_.get())) {}

  [[nodiscard]] int get() const { return owned_.get(); }

 private:
  Descriptor owned_;
  KeptFromChildren kept_;
};

}  // namespace kestrel::os
