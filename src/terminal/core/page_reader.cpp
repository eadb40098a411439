#include "terminal/core/page_reader.h"

namespace kestrel::core {
namespace {

// From this many wanted rows, decoding a page of keys once is cheaper than searching it for each.
constexpr std::size_t kManyRows = 8;

std::optional<std::size_t> slot_with(const Column& keys, std::string_view key) {
  for (std::size_t slot = 0; slot < keys.size(); ++slot) {
    if (keys.present[slot] != 0 && keys.text(slot) == key) return slot;
  }
  return std::nullopt;
}

std::size_t place_of(FieldIndex field, const std::vector<FieldIndex>& fields) {
  const auto found = std::ranges::lower_bound(fields, field);
  if (found == fields.end() || *found != field) throw FormatError("a log has another group's field");
  return static_cast<std::size_t>(found - fields.begin());
}

}  // namespace

bool PageReader::learn(const Schema& schema, const wire::ModelFrame& frame) {
  if (frame.group >= layout_.group_count()) return false;
  const wire::ModelId id = wire::model_id(frame.group, frame.model);
  const bool is_new = !knows(id);
  if (is_new) {
    const Model model{frame.group, page_codec::PageCodec::parse(schema.fields_of(frame.group), frame.model)};
    memory_bytes_ += model.codec.memory_bytes();
    models_.emplace(id, model);
  }
  newest_[frame.group] = id;
  return is_new;
}

void PageReader::forget_models(const std::function<bool(GroupIndex, wire::ModelId)>& used) {
  std::erase_if(models_, [&](const auto& entry) {
    const auto& [id, model] = entry;
    if (newest_[model.group] == id || used(model.group, id)) return false;
    memory_bytes_ -= model.codec.memory_bytes();
    return true;
  });
}

void PageReader::each_model(const std::function<void(const wire::ModelFrame&)>& visit) const {
  for (const auto& [id, model] : models_) visit({model.group, model.codec.serialize()});
}

std::vector<Column>& PageReader::decode(GroupIndex group, wire::ModelId model, ByteView coded,
                                        std::size_t rows, std::size_t first) const {
  thread_local std::vector<Column> columns;
  if (coded.empty()) {
    columns.clear();
    for (const FieldIndex field : layout_.fields(group)) columns.emplace_back(layout_.textual(field));
    return columns;
  }
  codec(group, model).decode(coded, columns, rows, first);
  return columns;
}

const page_codec::PageCodec& PageReader::codec(GroupIndex group, wire::ModelId model) const {
  const Model& found = models_.at(model);
  if (found.group != group) throw FormatError("a page names another group's model");
  return found.codec;
}

std::optional<std::size_t> PageReader::find(const LoggedPage& page, std::string_view key) const {
  std::optional<std::size_t> slot;
  if (!page.held.coded().empty()) slot = codec(kKeyGroup, page.held.model()).find(page.held.coded(), key);
  page.log.each_edit([&](const Edit& edit) {
    const auto* text = std::get_if<std::string>(&edit.value);
    if (text != nullptr && *text == key) {
      slot = edit.id;
    } else if (slot == edit.id) {
      slot.reset();
    }
  });
  return slot;
}

std::vector<Column>& PageReader::columns(GroupIndex group, const LoggedPage& page) const {
  std::vector<Column>& columns = decode(group, page.held.model(), page.held.coded());
  const std::vector<FieldIndex>& fields = layout_.fields(group);
  page.log.each_edit([&](const Edit& edit) {
    if (edit.id >= columns.front().size()) {
      for (Column& column : columns) column.grow(edit.id + 1);
    }
    if (edit.field == report_codec::kEveryField) {
      for (Column& column : columns) column.set(edit.id, {});
      return;
    }
    Column& column = columns[place_of(edit.field, fields)];
    Value value = edit.relative ? column.get(edit.id) : Value();
    edit.apply_to(value);
    column.set(edit.id, value);
  });
  return columns;
}

std::optional<HeldPage> PageReader::folded(GroupIndex group, const LoggedPage& page) {
  const auto newest = newest_.find(group);
  if (newest == newest_.end() || !can_read(page.held)) return std::nullopt;
  ColumnRefs refs;
  for (const Column& column : columns(group, page)) refs.push_back(&column);
  const KeyRange range = page.held.range();
  return HeldPage(newest->second, &range, models_.at(newest->second).codec.encode(refs));
}

void PageReader::take_row(GroupIndex group, const std::vector<Column>& columns, std::size_t at,
                          Row& row) const {
  const std::vector<FieldIndex>& fields = layout_.fields(group);
  for (std::size_t index = 0; index < fields.size(); ++index) row[fields[index]] = columns[index].get(at);
}

std::vector<std::optional<std::size_t>> PageReader::slots_of(
    const LoggedPage& page, const std::vector<std::string_view>& keys) const {
  const Column* all = keys.size() >= kManyRows ? &columns(kKeyGroup, page).front() : nullptr;
  std::vector<std::optional<std::size_t>> slots;
  slots.reserve(keys.size());
  for (const std::string_view key : keys)
    slots.push_back(all != nullptr ? slot_with(*all, key) : find(page, key));
  return slots;
}

std::vector<Value> PageReader::items_at(GroupIndex group, const LoggedPage& page,
                                        const std::vector<std::size_t>& slots) const {
  const std::vector<FieldIndex>& fields = layout_.fields(group);
  const std::vector<Column>& decoded =
      decode(group, page.held.model(), page.held.coded(), slots.back() + 1, slots.front());
  std::vector<Value> values;
  values.reserve(slots.size() * fields.size());
  for (const std::size_t slot : slots) {
    for (const Column& column : decoded) values.push_back(column.get(slot));
  }
  page.log.each_edit([&](const Edit& edit) {
    const auto slot = std::ranges::lower_bound(slots, edit.id);
    if (slot == slots.end() || *slot != edit.id) return;
    const auto item = std::span(values).subspan(
        static_cast<std::size_t>(slot - slots.begin()) * fields.size(), fields.size());
    if (edit.field == report_codec::kEveryField) {
      std::ranges::fill(item, Value{});
    } else {
      edit.apply_to(item[place_of(edit.field, fields)]);
    }
  });
  return values;
}

}  // namespace kestrel::core
