#include "terminal/cache/page_editor.h"

namespace kestrel::core {
namespace {

/// Edits wait so that many pages are decoded side by side, and none that has no edit.
constexpr std::size_t kMostWaitingBytes = 2048 * sizeof(Edit);
/// As much as the largest page has.
constexpr std::size_t kMostTextBytes = kSlotsPerPage * kMaxRecordBytes;

std::size_t text_bytes_of(const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr ? text->size() : 0;
}

}  // namespace

void PageEditor::apply(std::size_t page, const Edit& edit) {
  if (left_out(page) || (edit.field != kEveryField && layout_.group_of(edit.field) != group_)) return;
  if (!pages_[page].columns.empty()) {
    apply_now(page, edit);
    return weigh(page);
  }
  if (!first_edited_) first_edited_ = page;
  if (!std::exchange(pages_[page].edited, true)) to_decode_.push_back(page);
  waiting_.emplace_back(page, edit);
  waiting_bytes_ += sizeof(Edit) + text_bytes_of(edit.value);
  if (waiting_bytes_ >= kMostWaitingBytes) apply_waiting();
}

/// As many as are sure to fit, whatever they turn out to hold.
std::size_t PageEditor::pages_at_once() const {
  if (group_ == kKeyGroup) return kMostTextBytes / (kSlotsPerPage * kMaxKeyBytes);
  const auto is_textual = [&](FieldIndex field) { return layout_.textual(field); };
  return std::ranges::any_of(layout_.fields(group_), is_textual) ? 1 : pages_.size();
}

void PageEditor::decode(std::span<const std::size_t> places) {
  if (full_) {
    for (const std::size_t place : places) pages_[place] = {.left_out = true};
    return;
  }
  std::vector<PageImage> images;
  for (const std::size_t place : places) images.push_back(images_[place]);
  for (std::size_t at = 0; std::vector<Column> & columns : reader_.columns(images)) {
    pages_[places[at]].columns = std::move(columns);
    weigh(places[at++]);
  }
}

void PageEditor::weigh(std::size_t place) {
  Page& page = pages_[place];
  text_bytes_ -= std::exchange(page.text_bytes, 0);
  for (const Column& column : page.columns)
    page.text_bytes += column.textual ? column.characters.capacity() : 0;
  if (text_bytes_ + page.text_bytes > kMostTextBytes && place != first_edited_) {
    page = {.left_out = true};
    full_ = true;
  }
  text_bytes_ += page.text_bytes;
}

void PageEditor::apply_waiting() {
  for (std::span<const std::size_t> left = to_decode_; !left.empty();) {
    const std::size_t count = std::min(left.size(), pages_at_once());
    decode(left.first(count));
    left = left.subspan(count);
  }
  for (const auto& [page, edit] : waiting_) {
    if (left_out(page)) continue;
    apply_now(page, edit);
    weigh(page);
  }
  to_decode_.clear();
  waiting_.clear();
  waiting_bytes_ = 0;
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
