// A value is five dependent cache misses away from its key, and those misses are most of an update's cost.
// These hints follow each link for several records at once, so that the waits overlap. They change nothing.
#pragma once

#include "record/batch.h"
#include "store/store.h"

namespace kestrel {

inline constexpr std::size_t kCommandsFetchedTogether = 16;

/// Fetches the keys and fields that the first kCommandsFetchedTogether commands name, and gives their pages.
std::array<PageNumber, kCommandsFetchedTogether> prefetch_commands(const Store& store,
                                                                   std::span<const Command> commands);
/// Call before each edit, with the edits from that one on.
void prefetch_edits(const Store& store, std::span<const Edit> edits);
void prefetch_row(const Page& page, std::size_t slot);

}  // namespace kestrel
