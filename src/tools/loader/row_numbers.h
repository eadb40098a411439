// Whether a file's own row numbers show that rows were taken out of it.
#pragma once

#include "tools/importer/read_records.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

/// Why the file may be short, if its numbers have more gaps than those in the feed, and the source's keys
/// that it lacks could fill them.
std::optional<std::string> doubt_of_row_numbers(FeedLink& link, const Schema& schema,
                                                const importer::ImportedFile& file,
                                                const std::vector<std::string>& dropped);

}  // namespace kestrel::loader
