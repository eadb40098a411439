// What it would take to make a live feed agree with a file.
#pragma once

#include "tools/importer/read_records.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

struct RecordToWrite {
  std::size_t index = 0;        ///< In the file's records.
  std::uint32_t air_bytes = 0;  ///< An estimate of the change's size on air.
  bool is_new = false;
};

struct Differences {
  std::vector<RecordToWrite> writes;
  std::vector<std::string> deletes;
  std::vector<std::string> kept;  ///< The file lacks them too, but they are not its own.

  [[nodiscard]] std::size_t size() const { return writes.size() + deletes.size(); }
};

/// The file's records that are new, or that differ in a field for which the file has a column.
/// Throws InputError if its numbers seem to be in another unit than the feed's.
std::vector<RecordToWrite> find_writes(FeedLink& link, const Schema& schema,
                                       const importer::ImportedFile& file);

/// In order. No prefixes means every key.
std::vector<std::string> live_keys(FeedLink& link, std::vector<std::string> prefixes);

/// Fills in the live keys with any of the prefixes that the file lacks.
void find_deletes(FeedLink& link, const importer::RecordSet& records,
                  const std::vector<std::string>& prefixes, Differences& found);

}  // namespace kestrel::loader
