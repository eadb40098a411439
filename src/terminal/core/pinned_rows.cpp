#include "terminal/core/pinned_rows.h"

#include "format/report_codec/change_codec.h"

namespace kestrel::core {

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
  for (auto& [key, row] : rows_) {
    if (row.settled || row.captured != 0 || !row.source->has(groups)) continue;
    row.captured = version;
    if (row.source->state == Tracked::State::kListed) {
      row.id = row.source->id;
      row.values = row.source->values;
      bytes_ += row.values->memory_bytes();
    }
    if (version == mark_) settle(row);
  }
}

void PinnedRows::take(const Schema& schema, const wire::HistoryFrame& frame) {
  if (frame.mark != mark_) return;
  for (const auto& [key, at_mark] : frame.displaced) {
    const auto found = rows_.find(key);
    if (found == rows_.end() || found->second.settled) continue;
    found->second.values.reset();
    if (!at_mark.empty()) found->second.values.emplace().pack(at_mark);
    settle(found->second);
  }
  std::optional<Changes> undo;
  Row values;
  for (auto at = rows_.lower_bound(frame.range.lower); at != rows_.end() && frame.range.contains(at->first);
       ++at) {
    Pinned& row = at->second;
    if (row.settled || row.captured == 0 || row.captured > frame.version) continue;
    if (row.values) {
      if (!undo) report_codec::decode_changes(schema, frame.undo, undo.emplace());
      row.values->unpack(values, schema.fields.size());
      for (const Edit& edit : std::ranges::equal_range(undo->edits, row.id, {}, &Edit::id))
        report_codec::apply_edit(edit, values);
      row.values->pack(values);
    }
    settle(row);
  }
}

const PackedRow* PinnedRows::values(const std::string& key) const {
  const std::optional<PackedRow>& values = rows_.at(key).values;
  return values ? &*values : nullptr;
}

}  // namespace kestrel::core
