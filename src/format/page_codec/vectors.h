// The sets of vector instructions that pages can be decoded with.
#pragma once

#include <cstdint>

namespace kestrel::page_codec {

/// All give the same results. A processor that has one also has those before it.
enum class Vectors : std::uint8_t {
  kNone,      ///< One segment at a time.
  kPortable,  ///< Those of every processor that the program runs on.
  kAvx2,
  kAvx512,
};

/// The last that this processor has.
Vectors best_vectors();

}  // namespace kestrel::page_codec
