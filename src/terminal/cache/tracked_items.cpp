#include "terminal/cache/tracked_items.h"

#include "terminal/cache/suspicion.h"

namespace kestrel::core {
namespace {

constexpr std::size_t kEarlierBytes = 112;
/// An item's log reaches back this many times as far as a copy has been late.
constexpr Version kLogReachInLags = 2;

/// Passes over what write_value() wrote.
void skip_value(Reader& in) {
  const std::uint64_t tag = in.varint();
  if (tag == 1) in.varint();
  if (tag > 1) in.raw(tag - 2);
}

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

std::vector<Value> PackedRow::unpack(const Layout& layout, GroupIndex group) const {
  std::vector<Value> values(layout.fields(group).size());
  Reader in(bytes_);
  for (FieldIndex field = 0; !in.done(); ++field) {
    if (layout.group_of(field) == group) {
      values[layout.place_of(field)] = read_value(in);
    } else {
      skip_value(in);
    }
  }
  return values;
}

void TrackedItems::rebuild_filter() {
  filter_ = IdFilter(items_.size() * 3 / 2);
  groups_ = 0;
  for (const auto& [id, item] : items_) {
    filter_.add(id);
    groups_ |= item.wanted;
  }
  filtered_ = items_.size();
}

void TrackedItems::changed(Items::iterator item) {
  ++generation_;
  for (auto log = logs_.lower_bound({item->first, 0}); log != logs_.end() && log->first.first == item->first;
       ++log) {
    if ((item->second.valid & only(log->first.second)) == 0) continue;
    logged_bytes_ -= log->second.edit_bytes();
    log->second.clear();
  }
  if (item->second.lacking() != 0) {
    lacking_.insert(item->first);
  } else {
    lacking_.erase(item->first);
  }
}

const TrackedItem& TrackedItems::hold(RecordId id, GroupSet groups) {
  const auto [item, added] = items_.try_emplace(id);
  if (added) ++filtered_ > filter_.capacity() ? rebuild_filter() : filter_.add(id);
  ++item->second.holders;
  item->second.wanted |= groups & ~only(kKeyGroup);
  groups_ |= item->second.wanted;
  changed(item);
  return item->second;
}

void TrackedItems::release(RecordId id) {
  const auto item = items_.find(id);
  if (--item->second.holders > 0) return;
  value_bytes_ -= item->second.values.memory_bytes();
  items_.erase(item);
  lacking_.erase(id);
  erase_logs(id, ~GroupSet{0});
  if (items_.size() * 5 / 4 < filtered_) rebuild_filter();
  if (items_.size() * 4 < items_.bucket_count()) items_.rehash(0);
}

void TrackedItems::narrow(RecordId id, GroupSet groups) {
  const auto item = items_.find(id);
  TrackedItem& tracked = item->second;
  if (tracked.holders > 1 || (tracked.wanted & ~groups) == 0) return;
  tracked.values.unpack(row_, layout_.field_count());
  for (GroupSet spare = tracked.wanted & ~groups; spare != 0;) {
    const GroupIndex group = take_lowest(spare);
    for (const FieldIndex field : layout_.fields(group)) row_[field] = Value();
  }
  erase_logs(id, tracked.wanted & ~groups);
  store(tracked);
  for (GroupSet* set : {&tracked.wanted, &tracked.valid, &tracked.staged, &tracked.suspect}) *set &= groups;
  changed(item);
}

void TrackedItems::add_lacking(RecordId id, std::vector<ItemPlace>& places) const {
  for (GroupSet groups = items_.at(id).lacking(); groups != 0;) places.push_back({take_lowest(groups), id});
}

std::vector<ItemPlace> TrackedItems::lacking(GroupIndex group, RecordId first, RecordId end) const {
  std::vector<ItemPlace> places;
  for (auto id = lacking_.lower_bound(first); id != lacking_.end() && *id < end; ++id) {
    if ((items_.at(*id).lacking() & only(group)) != 0) places.push_back({group, *id});
  }
  return places;
}

bool TrackedItems::roll_by_log(ItemCopy& copy) {
  const ReportRing& ring = rings_[section_of(copy.group)];
  if (copy.version < ring.resumed()) return false;
  const Version head = ring.head();
  EditLog& log = logs_.try_emplace({copy.id, copy.group}, head).first->second;
  log.reach_at_least(kLogReachInLags * (head - copy.version));
  return log.roll_forward(copy, head);
}

void TrackedItems::log(Version version, const Edit& edit) {
  const GroupIndex group = layout_.group_of(edit.field);
  const auto log = logs_.find({edit.id, group});
  if (log == logs_.end() || (items_.at(edit.id).valid & only(group)) != 0) return;
  logged_bytes_ -= log->second.edit_bytes();
  log->second.add(version, layout_.place_of(edit.field), edit);
  logged_bytes_ += log->second.edit_bytes();
}

void TrackedItems::erase_logs(RecordId id, GroupSet groups) {
  for (auto log = logs_.lower_bound({id, 0}); log != logs_.end() && log->first.first == id;) {
    const bool goes = (groups & only(log->first.second)) != 0;
    if (goes) logged_bytes_ -= log->second.edit_bytes();
    log = goes ? logs_.erase(log) : std::next(log);
  }
}

void TrackedItems::stage(std::vector<ItemCopy> copies) {
  for (ItemCopy& copy : copies) {
    const auto item = items_.find(copy.id);
    if (item == items_.end() || (item->second.lacking() & only(copy.group)) == 0) continue;
    if (copy.version < rings_[section_of(copy.group)].tail() && !roll_by_log(copy)) continue;
    item->second.staged |= only(copy.group);
    changed(item);
    staged_.push_back(std::move(copy));
  }
}

void TrackedItems::supersede(Items::iterator item, Section section, Version version) {
  TrackedItem& tracked = item->second;
  const Version since = std::exchange(tracked.since[section], version);
  const GroupSet valid = tracked.valid & groups_of(section);
  if (valid == 0 || !snapshots_) return;
  for (const Version snapshot : snapshots_()) {
    if (snapshot < since || snapshot >= version || earlier_bytes_ >= most_earlier_bytes_) continue;
    const auto [earlier, added] =
        earlier_.try_emplace({snapshot, item->first, section}, Earlier{tracked.values, valid});
    if (added) earlier_bytes_ += kEarlierBytes + earlier->second.values.memory_bytes();
  }
}

void TrackedItems::forget_unpinned() {
  const std::vector<Version> snapshots = earlier_.empty() ? std::vector<Version>() : snapshots_();
  for (auto at = earlier_.begin(); at != earlier_.end();) {
    const Version version = std::get<Version>(at->first);
    if (std::ranges::find(snapshots, version) != snapshots.end()) {
      at = earlier_.lower_bound({version + 1, 0, kFirstSection});
    } else {
      earlier_bytes_ -= kEarlierBytes + at->second.values.memory_bytes();
      at = earlier_.erase(at);
    }
  }
}

std::optional<ItemCopy> TrackedItems::copy_at(ItemPlace place, Version version) const {
  const Section section = section_of(place.group);
  const auto item = filter_.may_have(place.id) ? items_.find(place.id) : items_.end();
  if (item == items_.end()) return std::nullopt;
  if (item->second.since[section] <= version && (item->second.valid & only(place.group)) != 0)
    return ItemCopy{place.id, place.group, version, item->second.values.unpack(layout_, place.group)};
  const auto earlier = earlier_.find({version, place.id, section});
  if (earlier == earlier_.end() || (earlier->second.valid & only(place.group)) == 0) return std::nullopt;
  return ItemCopy{place.id, place.group, version, earlier->second.values.unpack(layout_, place.group)};
}

void TrackedItems::store(TrackedItem& item) {
  value_bytes_ -= item.values.memory_bytes();
  item.values.pack(row_);
  value_bytes_ += item.values.memory_bytes();
}

bool TrackedItems::catch_up() {
  bool all_in_time = true;
  for (const Section section : kSections) {
    const ReportRing& ring = rings_[section];
    const auto due = std::ranges::partition(staged_, [&](const ItemCopy& copy) {
      return section_of(copy.group) != section || copy.version > ring.head();
    });
    const auto in_time =
        std::ranges::partition(due, [&](const ItemCopy& copy) { return copy.version < ring.tail(); });
    all_in_time = all_in_time && in_time.size() == due.size();
    if (!in_time.empty()) roll_forward(layout_, ring, in_time, ring.head());
    for (ItemCopy& copy : due) {
      const auto item = items_.find(copy.id);
      // The slot may have been let go and held again for fewer groups. Reports keep only those current.
      if (item == items_.end() || (item->second.wanted & only(copy.group)) == 0) continue;
      item->second.staged &= ~only(copy.group);
      if (copy.version == ring.head()) {
        supersede(item, section, ring.head());
        item->second.values.unpack(row_, layout_.field_count());
        for (const FieldIndex field : layout_.fields(copy.group))
          row_[field] = std::move(copy.values[layout_.place_of(field)]);
        store(item->second);
        item->second.valid |= only(copy.group);
        item->second.suspect &= ~only(copy.group);
      }
      changed(item);
    }
    staged_.erase(due.begin(), due.end());
  }
  if (staged_.empty()) staged_.shrink_to_fit();
  return all_in_time;
}

bool TrackedItems::wants(RecordId id, GroupSet groups) const {
  if (!filter_.may_have(id)) return false;
  const auto item = items_.find(id);
  return item != items_.end() && (item->second.wanted & groups) != 0;
}

/// The `gained` groups start again from no values.
void TrackedItems::apply_edits(Items::iterator item, Section section, GroupSet gained,
                               std::span<const Edit> edits) {
  TrackedItem& tracked = item->second;
  gained &= tracked.wanted;
  if (((tracked.valid & layout_.touched_by(edits)) | gained) == 0) return;
  supersede(item, section, rings_[section].head() + 1);
  tracked.values.unpack(row_, layout_.field_count());
  for (GroupSet groups = gained; groups != 0;) {
    for (const FieldIndex field : layout_.fields(take_lowest(groups))) row_[field] = Value();
  }
  tracked.suspect &= ~gained;
  if (std::exchange(tracked.valid, tracked.valid | gained) != tracked.valid) changed(item);
  for (const Edit& edit : edits) {
    if (edit.field != kEveryField && (tracked.valid & only(layout_.group_of(edit.field))) != 0)
      edit.apply_to(row_[edit.field]);
  }
  store(tracked);
}

void TrackedItems::apply(Section section, const Changes& changes) {
  std::vector<Edit> edits;
  report_codec::each_slot_edit(changes, [&](const Edit& edit) {
    if (wants(edit.id, groups_of(section))) edits.push_back(edit);
  });
  // A slot that is emptied needs no copy.
  for (const Edit& edit : logs_.empty() ? std::span<Edit>() : edits) {
    if (edit.field != kEveryField && section_of(layout_.group_of(edit.field)) == section)
      log(rings_[section].head() + 1, edit);
  }
  for (std::span<const Edit> rest = edits; !rest.empty();) {
    // A slot that is emptied is known, and so is a group that is restated whole.
    const bool emptied = rest.front().field == kEveryField;
    std::span<const Edit> record = rest.first(1);
    if (!emptied) {
      record = {rest.begin(), std::ranges::find_if(rest, [&](const Edit& edit) {
                  return edit.id != rest.front().id || edit.field == kEveryField;
                })};
    }
    rest = rest.subspan(record.size());
    apply_edits(items_.find(record.front().id), section,
                emptied ? groups_of(section) : layout_.restated_by(record), record);
  }
}

void TrackedItems::add_blank_groups(GroupSet old_groups, GroupSet added) {
  for (auto item = items_.begin(); item != items_.end(); ++item) {
    if ((item->second.wanted | only(kKeyGroup)) != old_groups) continue;
    item->second.wanted |= added;
    item->second.valid |= added;
    groups_ |= added;
    changed(item);
  }
}

void TrackedItems::suspect(Section section) {
  forget_earlier();
  suspect_at_[section] = rings_[section].head();
  const GroupSet groups = groups_of(section);
  for (auto item = items_.begin(); item != items_.end(); ++item) {
    item->second.suspect = (item->second.suspect & ~groups) | (item->second.valid & groups);
    item->second.valid &= ~groups;
    changed(item);
  }
}

void TrackedItems::revalidate(const wire::WindowFrame& window) {
  const Section section = section_of(window.group);
  if (suspect_at_[section] == 0) return;
  const auto end = static_cast<PageNumber>(window.first_page + window.spans.size());
  std::vector<ItemCopy> copies;
  for (const auto [group, id] : lacking(window.group, record_id(window.first_page, 0), record_id(end, 0))) {
    const TrackedItem& item = items_.at(id);
    if ((item.suspect & only(group)) == 0 ||
        !window_clears(window, rings_[section], page_of(id), suspect_at_[section]))
      continue;
    copies.push_back({id, group, window.version, item.values.unpack(layout_, group)});
  }
  stage(std::move(copies));
}

std::size_t TrackedItems::memory_bytes() const {
  constexpr std::size_t kLackBytes = 48;
  const std::size_t copy_bytes =
      staged_.empty() ? 0 : sizeof(ItemCopy) + staged_.back().values.size() * sizeof(Value);
  return logs_.size() * (kLackBytes + sizeof(EditLog)) + logged_bytes_ + items_.size() * kItemBytes +
         value_bytes_ + lacking_.size() * kLackBytes + filter_.memory_bytes() + earlier_bytes_ +
         staged_.size() * copy_bytes;
}

}  // namespace kestrel::core
