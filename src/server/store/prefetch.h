// A value is five dependent cache misses away from its key, and those misses are most of an update's cost.
// These hints follow each link for several records at once, so that the waits overlap.
#pragma once

#include "base/record/batch.h"
#include "server/store/store.h"

namespace kestrel::store {

inline constexpr std::size_t kCommandsFetchedTogether = 16;

/// A command on its way through the planner.
struct LocatedCommand {
  CommandView command;
  CommandResult* result = nullptr;  ///< It starts empty. Null if nobody wants it.
  PageNumber page = 0;              ///< The one whose range holds its key.
  std::uint32_t place = 0;          ///< Among the commands that are planned together.
};

/// Sets each command's page.
void locate_commands(const Store& store, std::span<LocatedCommand> commands);
/// Fetches the keys and fields that the first kCommandsFetchedTogether commands name.
void prefetch_commands(const Store& store, std::span<const LocatedCommand* const> commands);
/// Call before each edit, with the edits from that one on.
void prefetch_edits(const Store& store, std::span<const Edit> edits);
void prefetch_row(const Page& page, std::size_t slot);

}  // namespace kestrel::store
