// Frames that are still to be coded, off the sending thread.
#pragma once

#include <functional>

#include "base/record/bytes.h"

namespace kestrel::broadcast {

struct FrameWork {
  std::function<std::vector<Bytes>()> code;  ///< It touches nothing shared.
  double expected_bytes = 0;
};

}  // namespace kestrel::broadcast
