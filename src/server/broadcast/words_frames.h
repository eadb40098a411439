// The frames that carry a schema's lists of words.
#pragma once

#include "base/record/schema.h"

namespace kestrel::broadcast {

std::vector<Bytes> frames_of_words(const Schema& schema);

}  // namespace kestrel::broadcast
