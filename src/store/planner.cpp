#include "store/planner.h"

#include <algorithm>
#include <utility>

#include "store/draft.h"
#include "store/placement.h"
#include "store/prefetch.h"

namespace kestrel {

struct Planner::Parts {
  struct Entry {
    Draft draft;
    std::size_t saved_in_batch = 0;
  };

  Entry& entry_for(const std::string& key) {
    const auto id = store.find(key);
    if (!id) return unstored[key];
    return stored.try_emplace(*id, Entry{Draft(*store.peek(page_of(*id)), slot_of(*id))}).first->second;
  }

  /// The record at an id as the batches leave it, for a move to another page.
  [[nodiscard]] Row latest_row(RecordId id) const {
    const auto found = stored.find(id);
    if (found == stored.end()) return store.row(id);
    return found->second.draft.row(store.schema(), store.peek(page_of(id))->key(slot_of(id)));
  }

  const Store& store;
  std::map<RecordId, Entry> stored;
  std::map<std::string, Entry> unstored;
  std::size_t batch_count = 0;
  std::vector<std::pair<Entry*, Draft>> before_batch;
};

Planner::Planner(const Store& store) : parts_(std::make_unique<Parts>(Parts{store})) {}

Planner::~Planner() = default;

std::vector<CommandResult> Planner::add(const Batch& batch) {
  Parts& parts = *parts_;
  parts.before_batch.clear();
  ++parts.batch_count;
  std::vector<CommandResult> results;
  results.reserve(batch.commands.size());
  try {
    for (const Command& command : batch.commands) {
      if (results.size() % kCommandsFetchedTogether == 0) {
        prefetch_commands(parts.store, std::span(batch.commands).subspan(results.size()));
      }
      Parts::Entry& entry = parts.entry_for(command.key);
      if (std::exchange(entry.saved_in_batch, parts.batch_count) != parts.batch_count) {
        parts.before_batch.emplace_back(&entry, entry.draft);
      }
      results.push_back(entry.draft.run(parts.store.schema(), command));
    }
  } catch (...) {
    for (auto& [entry, draft] : parts.before_batch) entry->draft = std::move(draft);
    throw;
  }
  return results;
}

Plan Planner::plan() const {
  const Parts& parts = *parts_;
  if (parts.stored.empty() && parts.unstored.empty()) return {};
  Placement placement(parts.store, [&parts](RecordId id) { return parts.latest_row(id); });
  for (const auto& [id, entry] : parts.stored) {
    if (!entry.draft.listed()) placement.delist(id);
  }
  for (const auto& [key, entry] : parts.unstored) {
    if (entry.draft.listed()) placement.list(entry.draft.row(parts.store.schema(), key));
  }
  Plan plan{placement.finish()};
  for (const auto& [id, entry] : parts.stored) {
    if (std::ranges::binary_search(plan.changes.removals, id)) continue;
    entry.draft.append_edits(id, plan.changes.edits, plan.previous);
  }
  return plan;
}

}  // namespace kestrel
