// Codes whole pages.
#pragma once

#include "format/page_codec/page_codec.h"
#include "format/page_codec/page_model.h"

namespace kestrel::page_codec {

/// As PageCodec::encode_all.
std::vector<Bytes> write_pages(const PageModel& model, std::span<const PageToCode> pages, Vectors vectors);

}  // namespace kestrel::page_codec
