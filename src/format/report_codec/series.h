// A list of numbers that carries its own code. Its length is known to the reader.
#pragma once

#include "format/bits/bit_stream.h"

namespace kestrel::report_codec {

using Series = std::vector<std::int64_t>;

void write_series(bits::BitWriter& out, std::span<const std::int64_t> numbers);
/// These two throw FormatError.
void read_series(bits::BitReader& in, std::span<std::int64_t> numbers);
Series read_series(bits::BitReader& in, std::size_t count);
/// About what write_series would take.
double series_bits(std::span<const std::int64_t> numbers);

}  // namespace kestrel::report_codec
