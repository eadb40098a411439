// Whether a file that has no last line break was cut within a whole number.
#pragma once

#include "tools/importer/read_records.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

/// The refusal, if the last row has no line break and its last number has fewer figures than the feed's.
/// It holds only for a source whose files end with a line break.
std::optional<std::string> doubt_of_last_row(FeedLink& link, const Schema& schema,
                                             const importer::ImportedFile& file);

}  // namespace kestrel::loader
