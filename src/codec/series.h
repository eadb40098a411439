// A list of numbers that carries its own code. Its length is known to the reader.
#pragma once

#include "codec/bit_stream.h"

namespace kestrel::codec {

using Series = std::vector<std::int64_t>;

void write_series(BitWriter& out, std::span<const std::int64_t> numbers);
/// Throws FormatError.
Series read_series(BitReader& in, std::size_t count);
/// About what write_series would take.
double series_bits(std::span<const std::int64_t> numbers);

}  // namespace kestrel::codec
