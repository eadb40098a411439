// A checkpoint as a sequence of pieces: a heading, the server's state, and then each page.
#pragma once

#include <functional>

#include "server/checkpoint/checkpoint.h"

namespace kestrel::checkpoint {

/// Turns a piece into what is stored. Calls may overlap.
using Compress = std::function<Bytes(ByteView)>;
void encode_checkpoint(Snapshot snapshot, const std::function<void(ByteView)>& write,
                       const Compress& compress = nullptr, const ForEach& for_each = nullptr);

/// Turns a piece as it is stored into the piece that was written. Calls may overlap.
using Expand = std::function<Bytes(ByteView)>;
/// `next` gives nothing after the last piece. Throws FormatError.
Checkpoint decode_checkpoint(const std::function<std::optional<ByteView>()>& next,
                             const Expand& expand = nullptr, const ForEach& for_each = nullptr);

}  // namespace kestrel::checkpoint
