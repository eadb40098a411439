// A terminal's pages as pieces of a file. All that comes back is suspect until the air revalidates it.
#pragma once

#include "terminal/cache/local_cache.h"

namespace kestrel::core {

void save_local_cache(FeedId feed, Lineage lineage, const LocalCache& cache,
                      const std::function<void(ByteView)>& write);

struct SavedHeading {
  Lineage lineage = 0;
  Schema schema;
};

// These throw FormatError.

/// Reads the first piece. Gives nothing if it is of another feed, or from an earlier release.
std::optional<SavedHeading> read_saved_heading(FeedId feed, ByteView piece);
void restore_piece(ByteView piece, LocalCache& cache);

}  // namespace kestrel::core
