// Copies a checkpoint with another server state, and without decoding its pages.
#pragma once

#include <filesystem>
#include <functional>

#include "base/record/bytes.h"

namespace kestrel::checkpoint {

/// Gives `write` the bytes of the new file, in parts. Throws as read_checkpoint does.
void copy_revised(const std::filesystem::path& file,
                  const std::function<Bytes(ByteView server_state)>& revise,
                  const std::function<void(ByteView)>& write);

}  // namespace kestrel::checkpoint
