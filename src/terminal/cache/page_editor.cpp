#include "terminal/cache/page_editor.h"

namespace kestrel::core {
namespace {

/// A page is decoded early once its log has this much for each field, which is about what it then takes.
constexpr std::size_t kMostLogBytes = kSlotsPerPage * sizeof(std::int64_t);
/// So many fill the coder's lanes, and stay in the processor's cache from their decoding to their coding.
constexpr std::size_t kColumnsAtOnce = 384;
/// As much as the largest page has.
constexpr std::size_t kMostTextBytes = kSlotsPerPage * kMaxRecordBytes;
/// Pages decode several times quicker side by side, but only decoding shows how much text they have.
constexpr std::size_t kMostTextAtOnce = kMostTextBytes / 8;

void log_edit(Bytes& log, const Edit& edit) {
  Writer out(log);
  out.fixed(static_cast<std::uint8_t>(slot_of(edit.id)));
  out.varint(2U * edit.field + (edit.relative ? 1 : 0));
  write_value(out, edit.value);
}

/// Its id is only its slot.
Edit read_logged_edit(Reader& in) {
  const RecordId slot = in.fixed<std::uint8_t>();
  const std::uint64_t tag = in.varint();
  return {slot, static_cast<FieldIndex>(tag / 2), tag % 2 != 0, read_value(in)};
}

}  // namespace

void PageEditor::apply(std::size_t page, const Edit& edit) {
  if (left_out(page) || (edit.field != kEveryField && layout_.group_of(edit.field) != group_)) return;
  if (pages_[page].opened) {
    apply_now(page, edit);
    return weigh(page);
  }
  if (!first_edited_) first_edited_ = page;
  pages_[page].edited = true;
  log_edit(pages_[page].log, edit);
  if (pages_[page].log.size() >= kMostLogBytes * layout_.fields(group_).size()) open({&page, 1});
}

void PageEditor::decode(std::span<const std::size_t> places) {
  if (full_) {
    for (const std::size_t place : places) pages_[place] = {.left_out = true};
    return;
  }
  std::vector<PageImage> images;
  for (const std::size_t place : places) images.push_back(images_[place]);
  const std::size_t most_text = places.size() > 1 ? kMostTextAtOnce : SIZE_MAX;
  for (std::size_t at = 0; std::vector<Column> & columns : reader_.columns(images, most_text)) {
    const std::size_t place = places[at++];
    pages_[place].columns = std::move(columns);
    const Bytes log = std::exchange(pages_[place].log, {});
    for (Reader in(log); !in.done();) apply_now(place, read_logged_edit(in));
    weigh(place);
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

void PageEditor::open(std::span<const std::size_t> places) {
  std::vector<std::size_t> closed;
  const auto add = [&](std::size_t place) {
    if (!left_out(place) && !std::exchange(pages_[place].opened, true)) closed.push_back(place);
  };
  add(first_edited_.value());
  std::ranges::for_each(places, add);
  for (std::span<const std::size_t> left = closed; !left.empty();) {
    const std::size_t count = std::min(left.size(), pages_at_once_);
    try {
      decode(left.first(count));
      left = left.subspan(count);
    } catch (const page_codec::TooMuchText&) {
      pages_at_once_ = (count + 3) / 4;
    }
  }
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

void PageEditor::encode(std::span<const std::size_t> places, std::vector<Recoded>& recoded) {
  std::vector<page_codec::PageToCode> edited;
  for (const std::size_t place : places) {
    if (left_out(place)) continue;
    page_codec::PageToCode& page = edited.emplace_back();
    for (const Column& column : pages_[place].columns) page.columns.push_back(&column);
    page.keys = group_ == kKeyGroup ? page.columns.front() : nullptr;
    page.earlier = group_ == kKeyGroup ? ByteView() : images_[place].coded;
    page.rows_moved = pages_[place].rows_moved;
  }
  auto [model, coded] = reader_.encode(group_, edited);
  for (auto next = coded.begin(); const std::size_t place : places) {
    if (left_out(place)) continue;
    recoded.push_back({place, model, std::move(*next++)});
    text_bytes_ -= pages_[place].text_bytes;
    pages_[place].columns.clear();
  }
}

std::vector<PageEditor::Recoded> PageEditor::finish() {
  std::vector<std::size_t> edited;
  for (std::size_t place = 0; place < pages_.size(); ++place) {
    if (pages_[place].edited) edited.push_back(place);
  }
  std::vector<Recoded> recoded;
  const std::size_t at_once = kColumnsAtOnce / layout_.fields(group_).size() + 1;
  for (std::span<const std::size_t> left = edited; !left.empty();) {
    const std::span some = left.first(std::min(left.size(), at_once));
    open(some);
    encode(some, recoded);
    left = left.subspan(some.size());
  }
  return recoded;
}

}  // namespace kestrel::core
