// Sums of rows with the processor's own instructions for GF(256), which ISA-L 2.30 does not use.
#pragma once

#include <optional>

#include "base/record/bytes.h"

namespace kestrel::wire {

using AddMultiples = void (*)(ByteView factors, std::span<const std::uint8_t* const> rows,
                              std::span<std::uint8_t> sum);

/// Nothing unless this processor has GFNI and AVX-512.
std::optional<AddMultiples> gfni_sums();

}  // namespace kestrel::wire
