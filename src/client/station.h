// What a terminal's threads and callers share. It lives as long as any watch, snapshot or event stream.
#pragma once

#include "client/answer_order.h"
#include "client/bulletin.h"
#include "client/shared_core.h"

namespace kestrel::client {

/// The order's lock is taken before the core's, and the bulletin's last.
struct Station {
  AnswerOrder order;
  SharedCore core;
  Bulletin bulletin;
};

}  // namespace kestrel::client
