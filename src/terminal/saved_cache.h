// A replica as pieces for a file, and back.
#pragma once

#include "terminal/replica.h"

namespace kestrel {

void save_replica(FeedId feed, Lineage lineage, const Replica& replica,
                  const std::function<void(ByteView)>& write);

/// Starts a replica from the first piece. Null if the piece is of another feed. Throws FormatError.
std::unique_ptr<Replica> begin_replica(const CoreSettings& settings, ByteView piece, Lineage& lineage);
/// Adds a later piece, as suspect. Throws FormatError.
void restore_piece(ByteView piece, Replica& replica);

}  // namespace kestrel
