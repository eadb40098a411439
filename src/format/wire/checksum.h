// CRC-32C, which tells damage but not forgery.
#pragma once

#include <isa-l/crc.h>

#include "base/record/bytes.h"

namespace kestrel::wire {

using Checksum = std::uint32_t;

inline Checksum checksum_of(ByteView bytes) {
  return ~crc32_iscsi(const_cast<std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~Checksum{0});
}

}  // namespace kestrel::wire
