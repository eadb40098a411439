#include "store/planner.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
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

  Entry& entry_for(const std::string& key, PageNumber number) {
    const Page& page = *store.peek(number);
    const auto slot = page.find(key);
    if (!slot) return unstored[key];
    Entry*& entry = stored[record_id(number, *slot)];
    if (entry == nullptr) entry = &stored_entries.emplace_back(Entry{Draft(page, *slot)});
    return *entry;
  }

  void run(std::span<const Command> commands, std::vector<CommandResult>& results) {
    const auto pages = prefetch_commands(store, commands);
    for (std::size_t index = 0; index < std::min(pages.size(), commands.size()); ++index) {
      Entry& entry = entry_for(commands[index].key, pages[index]);
      if (std::exchange(entry.saved_in_batch, batch_count) != batch_count)
        before_batch.emplace_back(&entry, entry.draft);
      results.push_back(entry.draft.run(store.schema(), commands[index]));
    }
  }

  /// The record at an id as the batches leave it, for a move to another page.
  [[nodiscard]] Row latest_row(RecordId id) const {
    const auto found = stored.find(id);
    if (found == stored.end()) return store.row(id);
    return found->second->draft.row(store.schema(), store.peek(page_of(id))->key(slot_of(id)));
  }

  const Store& store;
  std::deque<Entry> stored_entries;
  absl::flat_hash_map<RecordId, Entry*> stored;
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
    while (results.size() < batch.commands.size())
      parts.run(std::span(batch.commands).subspan(results.size()), results);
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
  std::vector<std::pair<RecordId, const Parts::Entry*>> stored(parts.stored.begin(), parts.stored.end());
  std::ranges::sort(stored);
  std::size_t most_edits = 0;
  for (const auto& [id, entry] : stored) {
    if (!entry->draft.listed()) placement.delist(id);
    most_edits += entry->draft.fields_written();
  }
  for (const auto& [key, entry] : parts.unstored) {
    if (entry.draft.listed()) placement.list(entry.draft.row(parts.store.schema(), key));
  }
  Plan plan{placement.finish()};
  plan.changes.edits.reserve(most_edits);
  plan.previous.reserve(most_edits);
  for (const auto& [id, entry] : stored) {
    if (std::ranges::binary_search(plan.changes.removals, id)) continue;
    entry->draft.append_edits(id, plan.changes.edits, plan.previous);
  }
  return plan;
}

}  // namespace kestrel
