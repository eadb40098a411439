// A list of numbers that carries its own code. Its length is known to the reader.
#pragma once

#include "format/report_codec/number_code.h"

namespace kestrel::report_codec {

void write_series(bits::BitWriter& out, std::span<const std::int64_t> numbers);
/// Throws FormatError.
Series read_series(bits::BitReader& in, std::size_t count);

}  // namespace kestrel::report_codec
