#include "server/store/part_plan.h"

#include <algorithm>
#include <utility>

#include "base/record/assert.h"

namespace kestrel::store {

PartPlan::Entry& PartPlan::entry_for(const LocatedCommand& command) {
  const Page& page = *store_->peek(command.page);
  const auto slot = page.find(command.command->key);
  if (!slot) return unstored_[command.command->key];
  Entry*& entry = stored_[record_id(command.page, *slot)];
  if (entry == nullptr) entry = &stored_entries_.emplace_back(Entry{PendingChanges(page, *slot, memory_)});
  return *entry;
}

std::optional<PartPlan::Failure> PartPlan::run(std::span<const LocatedCommand* const> commands) {
  ++run_count_;
  before_run_.clear();
  before_run_.reserve(commands.size());
  if (stored_.empty()) stored_.reserve(commands.size());
  for (std::size_t index = 0; index < commands.size(); ++index) {
    if (index % kCommandsFetchedTogether == 0) prefetch_commands(*store_, commands.subspan(index));
    const LocatedCommand& next = *commands[index];
    Entry& entry = entry_for(next);
    if (std::exchange(entry.saved_in_run, run_count_) != run_count_)
      before_run_.emplace_back(&entry, entry.pending);
    try {
      *next.result = entry.pending.run(store_->schema(), *next.command, *effort_);
    } catch (const InputError& error) {
      return Failure{&next, error.what()};
    }
  }
  return std::nullopt;
}

void PartPlan::undo() {
  for (auto& [entry, pending] : before_run_) entry->pending = std::move(pending);
  before_run_.clear();
}

void PartPlan::sort() {
  edited_.clear();
  delisted_.clear();
  edit_count_ = 0;
  edited_.reserve(stored_.size());
  for (const auto& [id, entry] : stored_) edited_.emplace_back(id, &entry->pending);
  std::ranges::sort(edited_, {}, &std::pair<RecordId, const PendingChanges*>::first);
  for (const auto& [id, pending] : edited_) {
    if (!pending->listed()) delisted_.push_back(id);
    edit_count_ += pending->edit_count();
  }
}

void PartPlan::list_and_delist(Placement& placement) const {
  for (const RecordId id : delisted_) placement.delist(id);
  for (const auto& [key, entry] : unstored_) {
    if (entry.pending.listed()) placement.list(entry.pending.row(store_->schema(), key));
  }
}

Row PartPlan::latest_row(RecordId id) const {
  const auto found = stored_.find(id);
  if (found == stored_.end()) return store_->row(id);
  return found->second->pending.row(store_->schema(), store_->peek(page_of(id))->key(slot_of(id)));
}

void PartPlan::leave_out(std::span<const RecordId> removals) {
  if (removals.empty()) return;
  std::erase_if(edited_, [&](const auto& record) {
    const bool removed = std::ranges::binary_search(removals, record.first);
    if (removed) edit_count_ -= record.second->edit_count();
    return removed;
  });
}

void PartPlan::write_edits(Edit* edits, Value* previous) const {
  const Edit* const end = edits + edit_count_;
  for (const auto& [id, pending] : edited_) pending->write_edits(id, edits, previous);
  KESTREL_ASSERT(edits == end);
}

}  // namespace kestrel::store
