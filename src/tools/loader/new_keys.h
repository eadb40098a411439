// A row that lists a new key may be a damaged record, or no record at all.
#pragma once

#include "tools/importer/read_records.h"
#include "tools/loader/differences.h"
#include "tools/loader/feed_ledger.h"

namespace kestrel::loader {

/// Why such a row may stand for keys that the file is `lacking`. `is_new` has a place for each record.
std::optional<std::string> doubt_of_new_keys(const Schema& schema, const importer::ImportedFile& file,
                                             const std::vector<bool>& is_new,
                                             const std::vector<std::string>& lacking);

/// Throws InputError if nearly all of the new keys are listed ones with other case, spaces or leading zeros.
/// `keys` are the file's, in order.
void check_spelling_of_keys(const importer::ImportedFile& file, std::span<const std::string_view> keys,
                            const Differences& differences, const FeedLedger& ledger);

}  // namespace kestrel::loader
