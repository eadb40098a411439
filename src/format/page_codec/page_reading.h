// Reads rows and finds texts in many pages of one model at once.
#pragma once

#include "format/page_codec/page_codec.h"
#include "format/page_codec/page_model.h"

namespace kestrel::page_codec {

// PageCodec's calls of the same names describe these.

void read_rows(const PageModel& model, std::span<const WantedRow> wanted, FlatValues& values,
               Vectors vectors);
void find_texts(const PageModel& model, std::span<WantedText> wanted, Vectors vectors);

}  // namespace kestrel::page_codec
