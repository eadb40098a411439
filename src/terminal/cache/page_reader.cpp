#include "terminal/cache/page_reader.h"

#include <algorithm>

namespace kestrel::core {
namespace {

// From this many wanted rows, decoding a page of keys once is cheaper than searching it for each.
constexpr std::size_t kManyRows = 8;
constexpr std::size_t kMostModels = 4096;

std::optional<std::size_t> slot_with(const Column& keys, std::string_view key) {
  for (std::size_t slot = 0; slot < keys.size(); ++slot) {
    if (keys.present[slot] != 0 && keys.text(slot) == key) return slot;
  }
  return std::nullopt;
}

}  // namespace

ModelNumber PageReader::number_of(GroupIndex group, wire::ModelId id) {
  auto found = std::ranges::find_if(
      models_, [&](const Model& model) { return model.in_use && model.id == id && model.group == group; });
  if (found == models_.end()) {
    found = std::ranges::find(models_, false, &Model::in_use);
    if (models_.size() == kMostModels && found == models_.end())
      throw FormatError("pages name too many models");
    if (found == models_.end()) found = models_.emplace(found);
    *found = {group, id};
  }
  return static_cast<ModelNumber>(found - models_.begin());
}

bool PageReader::learn(const Schema& schema, const wire::ModelFrame& frame) {
  if (frame.group >= layout_.group_count()) return false;
  Model& model = models_[number_of(frame.group, wire::model_id(frame.group, frame.model))];
  const bool is_new = !model.codec;
  if (is_new) {
    model.codec = page_codec::PageCodec::parse(schema.fields_of(frame.group), frame.model);
    memory_bytes_ += model.codec->memory_bytes();
  }
  for (Model& other : models_) other.newest = other.group == frame.group ? &other == &model : other.newest;
  return is_new;
}

bool PageReader::has_old_models() const {
  return std::ranges::any_of(models_, [](const Model& model) { return model.in_use && !model.newest; });
}

void PageReader::forget_models(const std::vector<bool>& used) {
  for (std::size_t number = 0; number < models_.size(); ++number) {
    Model& model = models_[number];
    if (used[number] || model.newest) continue;
    if (model.codec) memory_bytes_ -= model.codec->memory_bytes();
    model = {.in_use = false};
  }
}

void PageReader::each_model(const std::function<void(const wire::ModelFrame&)>& visit) const {
  for (const Model& model : models_) {
    if (model.codec) visit({model.group, model.codec->serialize()});
  }
}

std::vector<Column>& PageReader::decode(const PageImage& page, std::size_t rows, std::size_t first) const {
  thread_local std::vector<Column> columns;
  if (page.coded.empty()) {
    columns.clear();
    for (const FieldIndex field : layout_.fields(page.group))
      columns.emplace_back(field == kKeyField || layout_.textual(field));
  } else {
    models_[page.model].codec.value().decode(page.coded, columns, rows, first);
  }
  return columns;
}

std::vector<Column>& PageReader::columns(const PageImage& page) const {
  return decode(page, kSlotsPerPage, 0);
}

std::vector<std::optional<std::size_t>> PageReader::slots_of(const PageImage& page,
                                                             std::span<const std::string_view> keys) const {
  const Column* all = keys.size() >= kManyRows || page.coded.empty() ? &columns(page).front() : nullptr;
  std::vector<std::optional<std::size_t>> slots;
  slots.reserve(keys.size());
  for (const std::string_view key : keys)
    slots.push_back(all != nullptr ? slot_with(*all, key)
                                   : models_[page.model].codec.value().find(page.coded, key));
  return slots;
}

std::vector<std::vector<Value>> PageReader::items_at(const PageImage& page,
                                                     std::span<const std::size_t> slots) const {
  const std::vector<Column>& decoded =
      decode(page, slots.back() + 1 - page.first_slot, slots.front() - page.first_slot);
  std::vector<std::vector<Value>> items(slots.size());
  for (std::size_t at = 0; at < slots.size(); ++at) {
    items[at].reserve(decoded.size());
    for (const Column& column : decoded) items[at].push_back(column.get(slots[at] - page.first_slot));
  }
  return items;
}

const PageReader::Model* PageReader::newest_of(GroupIndex group) const {
  const auto newest =
      std::ranges::find_if(models_, [&](const Model& model) { return model.newest && model.group == group; });
  return newest == models_.end() ? nullptr : &*newest;
}

std::pair<wire::ModelId, Bytes> PageReader::encode(GroupIndex group, const std::vector<Column>& columns,
                                                   ByteView earlier) const {
  ColumnRefs refs;
  for (const Column& column : columns) refs.push_back(&column);
  const Model& model = *newest_of(group);
  const page_codec::PageCodec& codec = model.codec.value();
  return {model.id,
          group == kKeyGroup ? codec.encode(refs, refs.front()) : codec.encode_again(refs, earlier)};
}

}  // namespace kestrel::core
