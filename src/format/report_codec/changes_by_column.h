// Reads changes that were coded a column at a time, as stored logs hold them. Nothing writes them any more.
#pragma once

#include "base/record/changes.h"
#include "base/record/schema.h"

namespace kestrel::report_codec {

/// Such changes begin with a set bit.
constexpr bool is_by_column(ByteView bytes) { return !bytes.empty() && (bytes.front() & 1U) != 0; }

/// Throws FormatError.
Changes decode_by_column(const Schema& schema, ByteView bytes);

}  // namespace kestrel::report_codec
