#include "server/store/lane.h"

#include <algorithm>
#include <utility>

namespace kestrel::store {

Lane::Entry& Lane::entry_for(const LocatedCommand& command) {
  const Page& page = *store_->peek(command.page);
  const auto slot = page.find(command.command.key);
  if (!slot)
    return unstored_.try_emplace(std::string(command.command.key), Entry{PendingChanges(memory_)})
        .first->second;
  Entry*& entry = stored_[record_id(command.page, *slot)];
  if (entry == nullptr) entry = &stored_entries_.emplace_back(Entry{PendingChanges(page, *slot, memory_)});
  return *entry;
}

std::optional<Lane::Failure> Lane::run(std::span<const LocatedCommand* const> commands) {
  ++run_count_;
  before_run_.clear();
  new_in_run_.clear();
  new_in_run_.reserve(commands.size());
  if (stored_.empty()) stored_.reserve(commands.size());
  for (std::size_t index = 0; index < commands.size(); ++index) {
    if (index % kCommandsFetchedTogether == 0) prefetch_commands(*store_, commands.subspan(index));
    const LocatedCommand& next = *commands[index];
    Entry& entry = entry_for(next);
    if (const std::size_t saved = std::exchange(entry.saved_in_run, run_count_); saved == 0) {
      new_in_run_.push_back(&entry);
    } else if (saved != run_count_) {
      before_run_.emplace_back(&entry, entry.pending);
    }
    try {
      CommandResult result = entry.pending.run(store_->schema(), next.command, *effort_);
      // Its neighbours belong to other threads, so the usual empty one is not written.
      if (next.result != nullptr && (result.count > 0 || result.listed)) *next.result = std::move(result);
    } catch (const InputError& error) {
      return Failure{&next, error.what()};
    }
  }
  return std::nullopt;
}

void Lane::undo() {
  for (auto& [entry, pending] : before_run_) entry->pending = std::move(pending);
  before_run_.clear();
  for (Entry* entry : std::exchange(new_in_run_, {})) entry->pending.reset();
}

void Lane::sort() {
  edited_.clear();
  delisted_.clear();
  written_fields_ = 0;
  edited_.reserve(stored_.size());
  for (const auto& [id, entry] : stored_) edited_.emplace_back(id, &entry->pending);
  std::ranges::sort(edited_, {}, &std::pair<RecordId, const PendingChanges*>::first);
  for (const auto& [id, pending] : edited_) {
    if (!pending->listed()) delisted_.push_back(id);
    written_fields_ += pending->written_fields();
  }
}

void Lane::list_and_delist(Placement& placement) const {
  for (const RecordId id : delisted_) placement.delist(id);
  for (const auto& [key, entry] : unstored_) {
    if (entry.pending.listed()) placement.list(entry.pending.row(store_->schema(), key));
  }
}

Row Lane::latest_row(RecordId id) const {
  const auto found = stored_.find(id);
  if (found == stored_.end()) return store_->row(id);
  return found->second->pending.row(store_->schema(), store_->peek(page_of(id))->key(slot_of(id)));
}

void Lane::write_edits(std::span<const RecordId> removals, std::vector<Edit>& edits,
                       std::vector<Value>& previous) const {
  edits.reserve(written_fields_);
  previous.reserve(written_fields_);
  for (const auto& [id, pending] : edited_) {
    if (!std::ranges::binary_search(removals, id)) pending->write_edits(id, edits, previous);
  }
}

}  // namespace kestrel::store
