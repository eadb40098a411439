// A terminal's pages as pieces of a file. All that comes back is suspect until the air revalidates it.
#pragma once

#include "terminal/cache/local_cache.h"

namespace kestrel::core {

/// `source` is the lineage that the cache was filled from, as far as it was heard, and `origin` is its
/// site's.
void save_local_cache(FeedId feed, Lineage origin, const Ancestor& source, const LocalCache& cache,
                      const std::function<void(ByteView)>& write);

struct SavedHeading {
  Lineage origin = 0;
  Ancestor source;
  Schema schema;
};

// These throw FormatError.

/// Reads the first piece. Gives nothing if it is of another feed, or from an earlier release.
std::optional<SavedHeading> read_saved_heading(FeedId feed, ByteView piece);
void restore_piece(ByteView piece, LocalCache& cache);

}  // namespace kestrel::core
