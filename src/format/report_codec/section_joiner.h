// Puts one version's changes together again from the decoded pieces of its two sections.
#pragma once

#include "base/record/section.h"
#include "format/report_codec/plain_piece.h"

namespace kestrel::report_codec {

/// Replaces `changes`. Throws FormatError unless the result is sorted without repeats.
void join_sections(BySection<std::vector<PlainPiece>> pieces, FlatChanges& changes, const ForEach& for_each);

}  // namespace kestrel::report_codec
