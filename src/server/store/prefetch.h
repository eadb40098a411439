// A value is five dependent cache misses away from its key, and those misses are most of an update's cost.
// These hints follow each link for several records at once, so that the waits overlap.
#pragma once

#include "base/record/batch.h"
#include "server/store/store.h"

namespace kestrel::store {

/// A command on its way through the planner.
struct LocatedCommand {
  CommandView command;
  CommandResult* result = nullptr;  ///< It starts empty. Null if nobody wants it.
  PageNumber page = 0;              ///< The one whose range holds its key.
  std::uint32_t place = 0;          ///< Among the commands that are planned together.
  RecordId id = kUnstored;

  static constexpr RecordId kUnstored = UINT32_MAX;
};

/// Sets each command's page, and its id if the store has its key.
void locate_commands(const Store& store, std::span<LocatedCommand> commands);
/// Call before each located command, with the commands from that one on.
void prefetch_commands(const Store& store, std::span<const LocatedCommand* const> commands);
/// Call before each edit, with the edits from that one on.
void prefetch_edits(const Store& store, std::span<const Edit> edits);
void prefetch_row(const Page& page, std::size_t slot);

}  // namespace kestrel::store
