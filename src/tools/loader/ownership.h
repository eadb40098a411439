// Tells the keys that a file has dropped from those that were never its own.
#pragma once

#include "tools/loader/differences.h"
#include "tools/loader/feed_ledger.h"

namespace kestrel::loader {

/// What the feed's settings say about keys, if they are at hand.
struct KeyRights {
  std::vector<std::string> own_prefixes;  ///< Empty allows every key.
  std::vector<std::string> others_prefixes;
};

/// Keeps the keys that the settings give to others: those outside the publisher's own prefixes, and those
/// under another's prefix that the file does not use.
void keep_others_keys(const KeyRights& rights, const importer::RecordSet& records, Differences& differences);

/// Keeps the keys that no earlier file of the series listed.
void keep_unlisted_keys(const FeedLedger& ledger, SeriesId series, Differences& differences);

/// For a feed without a ledger. Keeps the records that could not be rows of the file: they lack a value that
/// every row has, or differ in a word that every row shares, such as the exchange.
void keep_unlike_records(FeedLink& link, const Schema& schema, const importer::ImportedFile& file,
                         Differences& differences);

}  // namespace kestrel::loader
