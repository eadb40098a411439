#include "terminal/pinned_rows.h"

#include "codec/change_codec.h"

namespace kestrel {

PinnedRows::PinnedRows(Version mark, const std::vector<TrackedRecords::Entry*>& entries) : mark_(mark) {
  for (const TrackedRecords::Entry* entry : entries) rows_[entry->first].source = &entry->second;
  bytes_ = rows_.size() * (sizeof(Pinned) + 64);
}

void PinnedRows::settle(Pinned& row) {
  row.settled = true;
  ++settled_;
}

void PinnedRows::capture(GroupSet groups, Version version) {
  if (version < mark_) return;
  groups_ = groups;
  for (auto& [key, row] : rows_) {
    if (row.settled || row.captured != 0 || !row.source->has(only(kKeyGroup))) continue;
    if (row.located == 0) {
      row.located = version;
      row.listed = row.source->state == Tracked::State::kListed;
      row.id = row.source->id;
      row.undone = only(kKeyGroup);
      if (row.listed) by_page_.emplace(page_of(row.id), &row);
      if (row.listed) row.values.emplace();
      bytes_ += row.source->values.memory_bytes();
    }
    if (!row.source->has(groups)) continue;
    row.captured = version;
    row.at_capture = row.source->values;
    bytes_ += row.at_capture.memory_bytes();
    if (version != mark_) continue;
    if (row.listed) row.values = row.at_capture;
    settle(row);
  }
}

void PinnedRows::note_undone(Pinned& row, GroupIndex group) {
  row.undone |= only(group);
  if ((groups_ & ~row.undone) == 0) settle(row);
}

void PinnedRows::take_keys(const HistoryFrame& frame, const KeyRange& range) {
  for (const auto& [key, at_mark] : frame.displaced) {
    const auto found = rows_.find(key);
    if (found == rows_.end() || found->second.settled) continue;
    found->second.values.reset();
    if (!at_mark.empty()) found->second.values.emplace().pack(at_mark);
    settle(found->second);
  }
  for (auto at = rows_.lower_bound(range.lower); at != rows_.end() && range.contains(at->first); ++at) {
    Pinned& row = at->second;
    if (row.settled || row.located == 0 || row.located > frame.version) continue;
    if (!row.listed || groups_ == only(kKeyGroup)) settle(row);
  }
}

void PinnedRows::take(Replica& replica, const HistoryFrame& frame, const PageFrame& page) {
  Reader in(frame.undo);
  if (frame.mark != mark_ || frame.version != page.version ||
      in.varint() != std::uint64_t{page.page} * replica.layout().group_count() + page.group)
    return;
  if (page.group == kKeyGroup) return take_keys(frame, page.range);
  if (!replica.reader().knows(page.model)) return;
  const ByteView coded_undo = in.rest();
  std::optional<Changes> undo;
  Row values;
  for (auto [at, end] = by_page_.equal_range(page.page); at != end; ++at) {
    Pinned& row = *at->second;
    if (row.settled || row.located > frame.version || (groups_ & ~row.undone & only(page.group)) == 0)
      continue;
    if (!undo) decode_changes(*replica.schema(), coded_undo, undo.emplace());
    if (std::ranges::binary_search(undo->removals, row.id)) continue;
    const std::size_t slot = slot_of(row.id);
    row.values->unpack(values, replica.layout().field_count());
    replica.reader().take_row(page.group,
                              replica.reader().decode(page.group, page.model, page.coded, slot + 1, slot),
                              slot, values);
    for (const Edit& edit : std::ranges::equal_range(undo->edits, row.id, {}, &Edit::id))
      apply_edit(edit, values);
    row.values->pack(values);
    note_undone(row, page.group);
  }
}

void PinnedRows::take(const Layout& layout, const WindowFrame& frame) {
  Row values;
  Row captured;
  for (auto at = by_page_.lower_bound(frame.first_page);
       at != by_page_.end() && at->first - frame.first_page < frame.spans.size(); ++at) {
    Pinned& row = *at->second;
    if (row.settled || row.captured == 0 || row.captured > frame.version ||
        (groups_ & ~row.undone & only(frame.group)) == 0 ||
        frame.span_starts.at(frame.spans[at->first - frame.first_page]) > mark_)
      continue;
    row.values->unpack(values, layout.field_count());
    row.at_capture.unpack(captured, layout.field_count());
    for (const FieldIndex field : layout.fields(frame.group)) values[field] = captured[field];
    row.values->pack(values);
    note_undone(row, frame.group);
  }
}

const PackedRow* PinnedRows::values(const std::string& key) const {
  const std::optional<PackedRow>& values = rows_.at(key).values;
  return values ? &*values : nullptr;
}

}  // namespace kestrel
