// A checkpoint as a sequence of pieces: a heading, the server's state, and then each page.
#pragma once

#include <functional>

#include "checkpoint/checkpoint.h"

namespace kestrel {

void encode_checkpoint(Checkpoint checkpoint, const std::function<void(ByteView)>& write);
/// `next` gives nothing after the last piece. Throws FormatError.
Checkpoint decode_checkpoint(const std::function<std::optional<ByteView>()>& next);

}  // namespace kestrel
