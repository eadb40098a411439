#include "terminal/cache/page_reader.h"

#include <algorithm>
#include <map>

namespace kestrel::core {
namespace {

constexpr std::size_t kMostModels = 4096;

/// The places of those whose pages have records, by their models.
template <typename Wanted, typename PageOf>
std::map<ModelNumber, std::vector<std::size_t>> by_model(std::span<Wanted> wanted, PageOf page_of) {
  std::map<ModelNumber, std::vector<std::size_t>> places;
  for (std::size_t at = 0; at < wanted.size(); ++at) {
    const PageImage& page = std::invoke(page_of, wanted[at]);
    if (!page.coded.empty()) places[page.model].push_back(at);
  }
  return places;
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

bool PageReader::can_decode(const wire::PageFrame& page) const {
  return page.coded.empty() || std::ranges::any_of(models_, [&](const Model& model) {
           return model.codec && model.id == page.model && model.group == page.group;
         });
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

std::size_t PageReader::lasting_bytes() const {
  std::size_t bytes = words_bytes_;
  for (const Model& model : models_) bytes += model.newest && model.codec ? model.codec->memory_bytes() : 0;
  return bytes;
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

std::vector<Column>& PageReader::columns(const PageImage& page) const {
  thread_local std::vector<Column> columns;
  if (page.coded.empty()) {
    columns.clear();
    for (const FieldIndex field : layout_.fields(page.group))
      columns.emplace_back(field == kKeyField || layout_.textual(field));
  } else {
    models_[page.model].codec.value().decode(page.coded, columns);
  }
  return columns;
}

std::vector<std::vector<Column>> PageReader::columns(std::span<const PageImage> pages,
                                                     std::size_t most_text) const {
  std::vector<std::vector<Column>> all;
  for (const PageImage& page : pages)
    all.push_back(page.coded.empty() ? columns(page) : std::vector<Column>());
  for (const auto& [model, places] : by_model(pages, std::identity())) {
    std::vector<ByteView> coded;
    for (const std::size_t at : places) coded.push_back(pages[at].coded);
    std::vector<std::vector<Column>> decoded(coded.size());
    models_[model].codec.value().decode(coded, decoded, most_text);
    for (std::size_t at = 0; at < places.size(); ++at) all[places[at]] = std::move(decoded[at]);
  }
  return all;
}

void PageReader::find_keys(std::span<WantedKey> wanted) const {
  for (const auto& [model, places] : by_model(wanted, &WantedKey::page)) {
    std::vector<page_codec::WantedText> texts;
    texts.reserve(places.size());
    for (const std::size_t at : places) texts.push_back({wanted[at].page.coded, wanted[at].key});
    models_[model].codec.value().find_texts(texts);
    for (std::size_t at = 0; at < places.size(); ++at) wanted[places[at]].slot = texts[at].slot;
  }
}

void PageReader::read_items(std::span<const WantedItem> wanted, page_codec::FlatValues& values) const {
  for (const auto& [model, places] : by_model(wanted, &WantedItem::page)) {
    std::vector<page_codec::WantedRow> rows;
    rows.reserve(places.size());
    for (const std::size_t at : places) {
      const auto& [page, slot, first_cell] = wanted[at];
      rows.push_back({page.coded, slot - page.first_slot, first_cell});
    }
    models_[model].codec.value().read_rows(rows, values);
  }
}

std::vector<std::vector<Value>> PageReader::items_at(const PageImage& page,
                                                     std::span<const std::size_t> slots) const {
  const std::size_t fields = field_count(page.group);
  page_codec::FlatValues values;
  std::vector<WantedItem> wanted;
  for (const std::size_t slot : slots) wanted.push_back({page, slot, values.add(fields)});
  read_items(wanted, values);
  std::vector<std::vector<Value>> items;
  for (const WantedItem& item : wanted) items.push_back(values.get(item.first_cell, fields));
  return items;
}

const PageReader::Model* PageReader::newest_of(GroupIndex group) const {
  const auto newest =
      std::ranges::find_if(models_, [&](const Model& model) { return model.newest && model.group == group; });
  return newest == models_.end() ? nullptr : &*newest;
}

std::pair<wire::ModelId, std::vector<Bytes>> PageReader::encode(
    GroupIndex group, std::span<const page_codec::PageToCode> pages) const {
  const Model& model = *newest_of(group);
  return {model.id, model.codec.value().encode_all(pages)};
}

}  // namespace kestrel::core
