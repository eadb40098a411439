// The key ledger that release 0.2.0 kept in each server's bundle.
#pragma once

#include <filesystem>

#include "tools/loader/feed_ledger.h"

namespace kestrel::loader {

std::filesystem::path bundle_ledger_path(const std::filesystem::path& bundle);

/// Enters the live keys that the file names and the feed's ledger does not, so the bundles' files may come
/// in any order, and twice. Returns how many. Throws InputError if the file is damaged.
std::size_t import_bundle_ledger(const std::filesystem::path& file, FeedLink& link, FeedLedger& ledger);

}  // namespace kestrel::loader
