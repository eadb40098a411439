#include "terminal/core/tracked_records.h"

namespace kestrel::core {

namespace {

constexpr std::uint64_t slot_bit(RecordId id) { return std::uint64_t{1} << id % 64; }

}  // namespace

void PackedRow::pack(const Row& row) {
  thread_local Bytes scratch;
  scratch.clear();
  Writer out(scratch);
  for (const Value& value : row) write_value(out, value);
  if (scratch.size() > bytes_.capacity() || scratch.size() * 2 < bytes_.capacity()) {
    bytes_ = Bytes(scratch);
  } else {
    bytes_.assign(scratch.begin(), scratch.end());
  }
}

void PackedRow::unpack(Row& row, std::size_t fields) const {
  row.resize(fields);
  Reader in(bytes_);
  for (Value& value : row) value = in.done() ? Value() : read_value(in);
}

TrackedRecords::Entry& TrackedRecords::acquire(const std::string& key, GroupSet groups) {
  const auto [entry, added] = by_key_.try_emplace(key);
  if (added) {
    bytes_ += kEntryBytes + key.size();
  } else if (entry->second.readers == 0) {
    --released_;
  }
  ++entry->second.readers;
  entry->second.wanted |= groups;
  if (entry->second.missing() != 0) may_lack_[page_of(entry->second.id)] = true;
  return *entry;
}

void TrackedRecords::release(Entry& entry) {
  if (--entry.second.readers > 0) return;
  entry.second.released = ++releases_;
  ++released_;
}

void TrackedRecords::shed(std::size_t bytes) {
  if (bytes_ <= bytes || released_ == 0) return;
  // When watches alone pass `bytes`, each short read would otherwise cost a search through all their records.
  if (bytes > 0 && released_ < by_key_.size() / 32) return;
  std::vector<Entry*> idle;
  for (Entry& entry : by_key_) {
    if (entry.second.readers == 0) idle.push_back(&entry);
  }
  std::ranges::sort(idle, {}, [](const Entry* entry) { return entry->second.released; });
  // Going a little further makes this search rare.
  for (auto entry = idle.begin(); entry != idle.end() && bytes_ > bytes / 8 * 7; ++entry) {
    unresolve(**entry);
    bytes_ -= kEntryBytes + (*entry)->first.size();
    --released_;
    by_key_.erase(by_key_.find((*entry)->first));
  }
}

void TrackedRecords::unresolve(Entry& entry) {
  Tracked& record = entry.second;
  if (record.state == Tracked::State::kUnknown) return;
  if (record.state == Tracked::State::kListed) {
    by_id_.erase(record.id);
    const PageNumber page = page_of(record.id);
    on_page_[page] &= ~slot_bit(record.id);
    for (RecordId twin = record_id(page, record.id % 64); page_of(twin) == page; twin += 64) {
      if (by_id_.contains(twin)) on_page_[page] |= slot_bit(twin);
    }
  }
  bytes_ -= record.values.memory_bytes();
  record.values = {};
  record.valid = 0;
  record.state = Tracked::State::kUnknown;
  --resolved_;
  ++generation_;
}

void TrackedRecords::resolve(Entry& entry, std::optional<RecordId> id) {
  unresolve(entry);
  if (id && !by_id_.emplace(*id, &entry).second) throw FormatError("two keys claim one id");
  ++resolved_;
  ++generation_;
  entry.second.state = id ? Tracked::State::kListed : Tracked::State::kAbsent;
  if (!id) return;
  entry.second.id = *id;
  entry.second.valid = only(kKeyGroup);
  if (page_of(*id) >= on_page_.size()) on_page_.resize(page_of(*id) + 1);
  may_lack_.resize(on_page_.size());
  may_lack_[page_of(*id)] = true;
  on_page_[page_of(*id)] |= slot_bit(*id);
}

void TrackedRecords::store(Tracked& record, const Row& row) {
  bytes_ -= record.values.memory_bytes();
  record.values.pack(row);
  bytes_ += record.values.memory_bytes();
}

void TrackedRecords::fill(Entry& entry, GroupSet groups, const Row& row) {
  Tracked& record = entry.second;
  groups &= ~record.valid;
  if (groups == 0) return;
  record.values.unpack(row_, layout_.field_count());
  record.valid |= groups;
  while (groups != 0) {
    for (const FieldIndex field : layout_.fields(take_lowest(groups)))
      row_[field] = field < row.size() ? row[field] : Value();
  }
  store(record, row_);
  ++generation_;
}

void TrackedRecords::apply_edits(Entry& entry, std::span<const Edit> edits) {
  Tracked& record = entry.second;
  const GroupSet gained = record.missing() != 0 ? record.missing() & layout_.restated_by(edits) : 0;
  if (gained != 0) ++generation_;
  record.valid |= gained;
  if ((record.valid & layout_.touched_by(edits)) == 0) return;
  record.values.unpack(row_, layout_.field_count());
  for (const Edit& edit : edits) {
    if ((record.valid & only(layout_.group_of(edit.field))) != 0) edit.apply_to(row_[edit.field]);
  }
  store(record, row_);
}

void TrackedRecords::apply(const Changes& changes) {
  if (by_key_.empty()) return;
  for (const RecordId id : changes.removals) {
    if (Entry* entry = find(id)) resolve(*entry, std::nullopt);
  }
  for (const auto& [id, row] : changes.listings) {
    Entry* entry = find(std::get<std::string>(row.at(kKeyField)));
    if (entry == nullptr) continue;
    resolve(*entry, id);
    fill(*entry, layout_.all_groups(), row);
  }
  for (std::span<const Edit> edits = changes.edits; !edits.empty();) {
    const std::span<const Edit> record = report_codec::take_record(edits);
    if (Entry* entry = find(record.front().id)) apply_edits(*entry, record);
  }
}

void TrackedRecords::forget_values() {
  for (Entry& entry : by_key_) unresolve(entry);
}

TrackedRecords::Entry* TrackedRecords::find(std::string_view key) {
  const auto found = by_key_.find(key);
  return found == by_key_.end() ? nullptr : &*found;
}

TrackedRecords::Entry* TrackedRecords::find(RecordId id) const {
  if (page_of(id) >= on_page_.size() || (on_page_[page_of(id)] & slot_bit(id)) == 0) return nullptr;
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

template <typename Visit>
void TrackedRecords::each_on_page(PageNumber page, const Visit& visit) const {
  if (page >= on_page_.size()) return;
  for (RecordId first = record_id(page, 0); on_page_[page] != 0 && page_of(first) == page; first += 64) {
    for (std::uint64_t bits = on_page_[page]; bits != 0; bits &= bits - 1) {
      if (Entry* entry = find(first + static_cast<RecordId>(std::countr_zero(bits)))) visit(*entry);
    }
  }
}

void TrackedRecords::lacking(GroupIndex group, PageNumber page, std::vector<Entry*>& found) const {
  found.clear();
  each_on_page(page, [&](Entry& entry) {
    if ((entry.second.missing() & only(group)) != 0) found.push_back(&entry);
  });
}

bool TrackedRecords::any_lacking(GroupIndex group, PageNumber page) {
  if (page >= may_lack_.size() || !may_lack_[page]) return false;
  GroupSet missing = 0;
  each_on_page(page, [&](const Entry& entry) { missing |= entry.second.missing(); });
  may_lack_[page] = missing != 0;
  return (missing & only(group)) != 0;
}

void TrackedRecords::unresolved(const KeyRange& range, std::vector<Entry*>& found) {
  found.clear();
  if (!any_unresolved()) return;
  for (auto at = by_key_.lower_bound(range.lower); at != by_key_.end() && range.contains(at->first); ++at) {
    if (at->second.state == Tracked::State::kUnknown) found.push_back(&*at);
  }
}

}  // namespace kestrel::core
