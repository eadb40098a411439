// A list of numbers that carries its own code. Its length is known to the reader.
#pragma once

#include "codec/bit_stream.h"

namespace kestrel::codec {

using Series = std::vector<std::int64_t>;

void write_series(BitWriter& out, std::span<const std::int64_t> numbers);
/// These two throw FormatError.
void read_series(BitReader& in, std::span<std::int64_t> numbers);
Series read_series(BitReader& in, std::size_t count);
/// About what write_series would take.
double series_bits(std::span<const std::int64_t> numbers);

}  // namespace kestrel::codec
