// Puts one version's changes together again from the decoded pieces of its two sections.
#pragma once

#include "base/record/for_each.h"
#include "base/record/section.h"

namespace kestrel::report_codec {

/// Call for each piece before they are joined. Throws FormatError unless its edits are sorted without
/// repeats.
void check_order(const Changes& piece);
/// Replaces `changes`. Throws FormatError unless the result is sorted without repeats.
void join_sections(BySection<std::vector<Changes>> pieces, Changes& changes, const ForEach& for_each);

}  // namespace kestrel::report_codec
