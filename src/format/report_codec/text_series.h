// A list of texts that stands alone. Its length is known to the reader.
#pragma once

#include <string>

#include "format/bits/bit_stream.h"
#include "format/report_codec/allowance.h"

namespace kestrel::report_codec {

void write_texts(bits::BitWriter& out, std::span<const std::string_view> texts);
/// Spends a cell for each kTextBytesPerCell of each text. Throws FormatError.
std::vector<std::string> read_texts(bits::BitReader& in, std::size_t count, Allowance& allowance);

}  // namespace kestrel::report_codec
