#include "terminal/page_reader.h"

#include "codec/packed_page.h"

namespace kestrel {
namespace {

PackedPage open_packed(ByteView bytes) {
  return PackedPage({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});
}

}  // namespace

HeldPage PageReader::packed(const HeldPage& page) {
  ColumnRefs refs;
  for (const Column& column : columns(kFirstGroup, page)) refs.push_back(&column);
  return {kPacked, nullptr, pack_columns(refs)};
}

std::span<const Edit> PageReader::edit_in_place(HeldPage& page, std::span<const Edit> edits) const {
  PackedPage packed = open_packed(page.coded());
  const std::vector<FieldIndex>& fields = layout_.fields(kFirstGroup);
  for (; !edits.empty() && edits.front().field != kEveryField; edits = edits.subspan(1)) {
    const Edit& edit = edits.front();
    if (layout_.group_of(edit.field) != kFirstGroup) continue;
    const auto column = static_cast<std::size_t>(std::ranges::find(fields, edit.field) - fields.begin());
    Value value = edit.relative ? packed.get(column, slot_of(edit.id)) : Value();
    edit.apply_to(value);
    if (!packed.set(column, slot_of(edit.id), value)) break;
  }
  return edits;
}

bool PageReader::learn(const Schema& schema, const ModelFrame& frame) {
  if (frame.group >= layout_.group_count()) return false;
  const ModelId id = model_id(frame.group, frame.model);
  const bool is_new = !knows(id);
  if (is_new) {
    const Model model{frame.group, PageCodec::parse(schema.fields_of(frame.group), frame.model)};
    memory_bytes_ += model.codec.memory_bytes();
    models_.emplace(id, model);
  }
  newest_[frame.group] = id;
  return is_new;
}

void PageReader::forget_models(const std::function<bool(GroupIndex, ModelId)>& used) {
  std::erase_if(models_, [&](const auto& entry) {
    const auto& [id, model] = entry;
    if (newest_[model.group] == id || used(model.group, id)) return false;
    memory_bytes_ -= model.codec.memory_bytes();
    return true;
  });
}

void PageReader::each_model(const std::function<void(const ModelFrame&)>& visit) const {
  for (const auto& [id, model] : models_) visit({model.group, model.codec.serialize()});
}

std::vector<Column>& PageReader::decode(GroupIndex group, ModelId model, ByteView coded, std::size_t rows,
                                        std::size_t first) {
  scratch_.resize(layout_.group_count());
  std::vector<Column>& columns = scratch_[group];
  if (coded.empty()) {
    columns.clear();
    for (const FieldIndex field : layout_.fields(group)) columns.emplace_back(layout_.textual(field));
    return columns;
  }
  if (model == kPacked) {
    const PackedPage packed = open_packed(coded);
    const std::vector<FieldIndex>& fields = layout_.fields(group);
    columns.resize(fields.size());
    for (std::size_t at = 0; at < fields.size(); ++at) {
      Column& column = columns[at];
      column.textual = layout_.textual(fields[at]);
      column.present.clear();
      column.numbers.clear();
      column.characters.clear();
      for (std::size_t row = first; row < std::min(rows, packed.rows()); ++row)
        column.set(row, packed.get(at, row));
    }
    return columns;
  }
  codec(group, model).decode(coded, columns, rows, first);
  return columns;
}

const PageCodec& PageReader::codec(GroupIndex group, ModelId model) const {
  const Model& found = models_.at(model);
  if (found.group != group) throw FormatError("a page names another group's model");
  return found.codec;
}

std::optional<std::size_t> PageReader::find(const HeldPage& page, std::string_view key) const {
  std::optional<std::size_t> slot;
  if (!page.coded().empty()) slot = codec(kKeyGroup, page.model()).find(page.coded(), key);
  EditLogReader log(page.log().view(), page.log().basis(layout_, kKeyGroup), 0);
  for (Edit edit; log.next(edit);) {
    const auto* text = std::get_if<std::string>(&edit.value);
    if (text != nullptr && *text == key) {
      slot = edit.id;
    } else if (slot == edit.id) {
      slot.reset();
    }
  }
  return slot;
}

std::vector<Column>& PageReader::columns(GroupIndex group, const HeldPage& page) {
  std::vector<Column>& columns = decode(group, page.model(), page.coded());
  const std::vector<FieldIndex>& fields = layout_.fields(group);
  EditLogReader log(page.log().view(), page.log().basis(layout_, group), 0);
  for (Edit edit; log.next(edit);) {
    if (edit.id >= columns.front().size()) {
      for (Column& column : columns) column.grow(edit.id + 1);
    }
    if (edit.field == kEveryField) {
      for (Column& column : columns) column.set(edit.id, {});
      continue;
    }
    const auto field = std::ranges::lower_bound(fields, edit.field);
    if (field == fields.end() || *field != edit.field) throw FormatError("a log has another group's field");
    Column& column = columns[static_cast<std::size_t>(field - fields.begin())];
    Value value = edit.relative ? column.get(edit.id) : Value();
    edit.apply_to(value);
    column.set(edit.id, value);
  }
  return columns;
}

std::optional<HeldPage> PageReader::folded(GroupIndex group, const HeldPage& page) {
  const auto newest = newest_.find(group);
  if (newest == newest_.end() || !can_read(page)) return std::nullopt;
  ColumnRefs refs;
  for (const Column& column : columns(group, page)) refs.push_back(&column);
  const KeyRange range = page.range();
  return HeldPage(newest->second, &range, models_.at(newest->second).codec.encode(refs));
}

void PageReader::take_row(GroupIndex group, const std::vector<Column>& columns, std::size_t at,
                          Row& row) const {
  const std::vector<FieldIndex>& fields = layout_.fields(group);
  for (std::size_t index = 0; index < fields.size(); ++index) row[fields[index]] = columns[index].get(at);
}

void PageReader::apply_log(GroupIndex group, const HeldPage& page, std::size_t slot, Row& row) const {
  const std::vector<FieldIndex>& fields = layout_.fields(group);
  EditLogReader log(page.log().view(), page.log().basis(layout_, group), 0);
  for (Edit edit; log.next(edit);) {
    if (edit.id != slot) continue;
    if (edit.field != kEveryField) {
      apply_edit(edit, row);
    } else {
      for (const FieldIndex field : fields) row[field] = {};
    }
  }
}

}  // namespace kestrel
