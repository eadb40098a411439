// Reads rows and finds texts in many pages of one model at once.
#pragma once

#include "format/page_codec/page_codec.h"
#include "format/page_codec/page_model.h"

namespace kestrel::page_codec {

/// Decodes every row of some leading pages, at least one, and returns how many.
std::size_t read_pages(const PageModel& model, std::span<const ByteView> pages,
                       std::span<std::vector<Column>> columns, std::size_t most_text, Vectors vectors);

// PageCodec's calls of the same names describe these.

void read_rows(const PageModel& model, std::span<const WantedRow> wanted, FlatValues& values,
               Vectors vectors);
void find_texts(const PageModel& model, std::span<WantedText> wanted, Vectors vectors);

}  // namespace kestrel::page_codec
