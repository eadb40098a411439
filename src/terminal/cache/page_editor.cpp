#include "terminal/cache/page_editor.h"

namespace kestrel::core {
namespace {

/// Edits wait so that many pages are decoded side by side, and none that has no edit.
constexpr std::size_t kMostWaitingEdits = 2048;

}  // namespace

void PageEditor::apply(std::size_t page, const Edit& edit) {
  if (edit.field != kEveryField && layout_.group_of(edit.field) != group_) return;
  if (!pages_[page].columns.empty()) return apply_now(page, edit);
  if (!std::exchange(pages_[page].edited, true)) to_decode_.push_back(page);
  waiting_.emplace_back(page, edit);
  if (waiting_.size() >= kMostWaitingEdits) apply_waiting();
}

void PageEditor::apply_waiting() {
  std::vector<PageImage> images;
  for (const std::size_t page : to_decode_) images.push_back(images_[page]);
  for (std::size_t at = 0; std::vector<Column> & columns : reader_.columns(images))
    pages_[to_decode_[at++]].columns = std::move(columns);
  for (const auto& [page, edit] : waiting_) apply_now(page, edit);
  to_decode_.clear();
  waiting_.clear();
}

void PageEditor::apply_now(std::size_t place, const Edit& edit) {
  Page& page = pages_[place];
  const std::size_t row = slot_of(edit.id) - images_[place].first_slot;
  if (row >= page.columns.front().size()) {
    for (Column& column : page.columns) column.grow(row + 1);
  }
  if (edit.field == kEveryField) {
    for (Column& column : page.columns) column.set(row, {});
    page.rows_moved = true;
    return;
  }
  Column& column = page.columns[layout_.place_of(edit.field)];
  if (!edit.relative) return column.set(row, edit.value);
  Value value = column.get(row);
  edit.apply_to(value);
  column.set(row, value);
}

std::vector<PageEditor::Recoded> PageEditor::finish() {
  apply_waiting();
  std::vector<Recoded> recoded;
  std::vector<page_codec::PageToCode> edited;
  for (std::size_t place = 0; place < pages_.size(); ++place) {
    if (!pages_[place].edited) continue;
    recoded.push_back({place});
    page_codec::PageToCode& page = edited.emplace_back();
    for (const Column& column : pages_[place].columns) page.columns.push_back(&column);
    page.keys = group_ == kKeyGroup ? page.columns.front() : nullptr;
    page.earlier = group_ == kKeyGroup ? ByteView() : images_[place].coded;
    page.rows_moved = pages_[place].rows_moved;
  }
  auto [model, coded] = reader_.encode(group_, edited);
  for (std::size_t at = 0; at < recoded.size(); ++at)
    recoded[at] = {recoded[at].page, model, std::move(coded[at])};
  return recoded;
}

}  // namespace kestrel::core
