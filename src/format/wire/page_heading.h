// Tells which page a frame holds from its first bytes alone.
#pragma once

#include "format/wire/frames.h"

namespace kestrel::wire {

struct PageHeading {
  PageFrame page;               ///< Without its range and its coded bytes.
  std::size_t frame_bytes = 0;  ///< Of the whole frame.
};

/// Gives nothing unless the bytes begin with a page's well-formed heading.
std::optional<PageHeading> peek_page(ByteView start_of_frame);

}  // namespace kestrel::wire
