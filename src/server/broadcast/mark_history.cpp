#include "server/broadcast/mark_history.h"

#include <tuple>

#include "format/report_codec/change_codec.h"

namespace kestrel::broadcast {
namespace {

// Bounds the work of one frame when little has changed.
constexpr std::size_t kMostPagesInFrame = 1024;

std::size_t plain_bytes(const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr ? text->size() + 4 : 12;
}

std::size_t plain_bytes(const std::string& key, const Row& row) {
  std::size_t bytes = key.size() + 4;
  for (const Value& value : row) bytes += plain_bytes(value);
  return bytes;
}

}  // namespace

struct MarkHistory::Draft {
  wire::HistoryFrame frame;
  Changes undo;
  std::size_t bytes = 0;  ///< An upper bound.
};

MarkHistory::PageUndo& MarkHistory::undo_for(RecordId id) {
  while (page_of(id) >= pages_.size()) pages_.emplace_back(memory_.get());
  return pages_[page_of(id)];
}

Bytes MarkHistory::log_of(PageNumber page) const {
  Bytes log;
  for (const Piece* piece = pages_[page].log; piece != nullptr; piece = piece->earlier)
    Writer(log).raw(piece->bytes);
  return log;
}

std::vector<Edit> MarkHistory::old_values(PageNumber page) const {
  std::vector<Edit> edits;
  if (page >= pages_.size()) return edits;
  const Bytes bytes = log_of(page);
  report_codec::EditLogReader log(bytes, basis(), page);
  for (Edit edit; log.next(edit);) {
    if (!pages_[page].displaced[slot_of(edit.id)]) edits.push_back(edit);
  }
  return edits;
}

void MarkHistory::displace(const std::string& key, RecordId id, const Row& leaving) {
  undo_for(id).displaced.set(slot_of(id));
  const auto [entry, added] = displaced_.try_emplace(key, Displaced{id});
  if (!added) return;
  Writer out(entry->second.row);
  for (const Value& value : leaving) write_value(out, value);
  bytes_ += key.size() + entry->second.row.size();
}

Row MarkHistory::row_at_mark(const Displaced& displaced) const {
  Row row;
  for (Reader in(displaced.row); !in.done();) row.push_back(read_value(in));
  if (row.empty()) return row;
  // The slot's log ends where it was displaced.
  const Bytes bytes = log_of(page_of(displaced.id));
  report_codec::EditLogReader log(bytes, basis(), page_of(displaced.id));
  for (Edit edit; log.next(edit);) {
    if (edit.id == displaced.id) report_codec::apply_edit(edit, row);
  }
  return row;
}

void MarkHistory::record(const Changes& changes, const Replaced& replaced) {
  if (pages_.empty()) anchor_ = report_codec::anchor_for(changes, anchor_);
  for (std::size_t at = 0; at < changes.removals.size(); ++at) {
    displace(std::get<std::string>(replaced.removed[at][kKeyField]), changes.removals[at],
             replaced.removed[at]);
  }
  for (const auto& [id, row] : changes.listings) displace(std::get<std::string>(row[kKeyField]), id, {});

  for (std::span<const Edit> edits = changes.edits; !edits.empty();) {
    const Value* previous = &replaced.edited[changes.edits.size() - edits.size()];
    record_edits(report_codec::take_record(edits), previous);
  }
}

void MarkHistory::record_edits(std::span<const Edit> edits, const Value* replaced) {
  PageUndo& undo = undo_for(edits.front().id);
  const std::size_t slot = slot_of(edits.front().id);
  if (undo.displaced[slot]) return;
  if (edits.back().field >= undo.edited.size()) undo.edited.resize(edits.back().field + 1);
  old_.clear();
  for (std::size_t at = 0; at < edits.size(); ++at) {
    if (undo.edited[edits[at].field][slot]) continue;
    undo.edited[edits[at].field].set(slot);
    old_.push_back({edits[at].id, edits[at].field, false, replaced[at]});
  }
  if (old_.empty()) return;
  coded_.clear();
  report_codec::append_edits(old_, basis(), coded_);
  std::pmr::polymorphic_allocator<std::uint8_t> allocator(memory_.get());
  const std::span kept(allocator.allocate(coded_.size()), coded_.size());
  std::ranges::copy(coded_, kept.begin());
  undo.log = allocator.new_object<Piece>(Piece{undo.log, kept});
  bytes_ += coded_.size() * 3 / 4;
}

KeyRange MarkHistory::part_that_fits(const store::Page& page, PageNumber number,
                                     std::size_t target_bytes) const {
  KeyRange range{cursor_, page.range.upper};
  std::map<std::string_view, std::size_t> sizes;
  for (const Edit& edit : old_values(number)) {
    sizes[page.columns[kKeyField]->text(slot_of(edit.id))] += plain_bytes(edit.value);
  }
  std::size_t bytes = 0;
  for (auto at = displaced_.lower_bound(cursor_); at != displaced_.end() && range.contains(at->first); ++at) {
    sizes[at->first] = plain_bytes(at->first, row_at_mark(at->second));
    if (bytes > target_bytes) break;
    bytes += sizes[at->first];
  }
  bytes = 0;
  for (auto at = sizes.lower_bound(cursor_); at != sizes.end(); ++at) {
    if (bytes > 0 && bytes + at->second > target_bytes) return {cursor_, std::string(at->first)};
    bytes += at->second;
  }
  return range;
}

void MarkHistory::add_range(const store::Page& page, PageNumber number, const KeyRange& range,
                            Draft& draft) const {
  const bool whole_page = range == page.range;
  for (Edit& edit : old_values(number)) {
    if (!whole_page && !range.contains(page.columns[kKeyField]->text(slot_of(edit.id)))) continue;
    draft.bytes += plain_bytes(edit.value);
    draft.undo.edits.push_back(std::move(edit));
  }
  for (auto at = displaced_.lower_bound(range.lower); at != displaced_.end() && range.contains(at->first);
       ++at) {
    const auto& [key, row] = draft.frame.displaced.emplace_back(at->first, row_at_mark(at->second));
    draft.bytes += plain_bytes(key, row);
  }
}

bool MarkHistory::write_next(const store::Store& store, std::size_t target_bytes, Bytes& out) {
  Draft draft{{.mark = mark_.version, .version = store.version(), .range = {cursor_, cursor_}}};
  std::optional<std::string>& end = draft.frame.range.upper;
  for (std::size_t pages = 0; end && pages < kMostPagesInFrame; ++pages) {
    const PageNumber number = store.page_for(*end);
    const store::PagePointer page = store.page(number);
    Draft more;
    add_range(*page, number, {*end, page->range.upper}, more);
    if (draft.bytes + more.bytes > target_bytes) {
      if (pages > 0) break;
      const KeyRange part = part_that_fits(*page, number, target_bytes);
      add_range(*page, number, part, draft);
      end = part.upper;
      break;
    }
    draft.bytes += more.bytes;
    std::ranges::move(more.undo.edits, std::back_inserter(draft.undo.edits));
    std::ranges::move(more.frame.displaced, std::back_inserter(draft.frame.displaced));
    end = page->range.upper;
  }
  std::ranges::sort(draft.undo.edits, {}, [](const Edit& edit) { return std::pair(edit.id, edit.field); });
  const Bytes undo = report_codec::encode_changes(store.schema(), draft.undo);
  draft.frame.undo = undo;
  wire::write_frame(out, draft.frame);
  cursor_ = end.value_or("");
  return !end;
}

}  // namespace kestrel::broadcast
