// A local cache as pieces for a file, and back.
#pragma once

#include "terminal/core/local_cache.h"

namespace kestrel::core {

void save_local_cache(FeedId feed, Lineage lineage, const LocalCache& cache,
                      const std::function<void(ByteView)>& write);

/// Starts a local cache from the first piece. Null if the piece is of another feed. Throws FormatError.
std::unique_ptr<LocalCache> begin_local_cache(const CoreSettings& settings, ByteView piece, Lineage& lineage);
/// Adds a later piece, as suspect. Throws FormatError.
void restore_piece(ByteView piece, LocalCache& cache);

}  // namespace kestrel::core
