// A list of texts that stands alone. Its length is known to the reader.
#pragma once

#include <string>

#include "codec/allowance.h"
#include "codec/bit_stream.h"

namespace kestrel::codec {

void write_texts(BitWriter& out, std::span<const std::string_view> texts);
/// Spends a cell for each kTextBytesPerCell of each text. Throws FormatError.
std::vector<std::string> read_texts(BitReader& in, std::size_t count, Allowance& allowance);

}  // namespace kestrel::codec
