#include "store/draft.h"

#include <algorithm>
#include <utility>

#include "store/record_checks.h"

namespace kestrel {

CommandResult Draft::run(const Schema& schema, const Command& command) {
  switch (command.kind) {
    case Command::Kind::kSet:
      return {set(schema, command)};
    case Command::Kind::kClear:
      return {clear(schema, command)};
    case Command::Kind::kDelete:
      return {delist()};
    case Command::Kind::kRead:
      break;
  }
  return listed_ ? CommandResult{1, row(schema, command.key)} : CommandResult{};
}

std::uint32_t Draft::set(const Schema& schema, const Command& command) {
  if (!listed_) check_key(command.key);
  bool grew = false;
  std::uint32_t gained = 0;
  listed_ = true;
  written_.reserve(command.fields.size());
  for (const auto& [field, value] : command.fields) {
    check_value_type(schema, field, value);
    if (field == kKeyField) {
      if (value != Value(command.key)) throw InputError("the key field cannot differ from the key");
      continue;
    }
    Value& target = written(field);
    gained += has_value(value) && !has_value(target) ? 1 : 0;
    grew = grew || plain_bytes(value) > plain_bytes(target);
    target = value;
  }
  if (grew) check_record_size(row(schema, command.key));
  return gained;
}

std::uint32_t Draft::clear(const Schema& schema, const Command& command) {
  std::uint32_t cleared = 0;
  for (const auto& [field, unused] : command.fields) {
    check_value_type(schema, field, {});
    if (field == kKeyField) throw InputError("the key field cannot be cleared. Delete the key instead");
    cleared += has_value(std::exchange(written(field), {})) ? 1 : 0;
  }
  if (cleared > 0 && std::ranges::count_if(row(schema, command.key), has_value) == 1) delist();
  return cleared;
}

std::uint32_t Draft::delist() {
  written_.clear();
  const std::size_t stored_fields = page_ == nullptr ? 0 : page_->columns.size();
  for (FieldIndex field = kKeyField + 1; field < stored_fields; ++field)
    written_.emplace_back(field, Value());
  return std::exchange(listed_, false) ? 1 : 0;
}

Value& Draft::written(FieldIndex field) {
  auto place = std::ranges::lower_bound(written_, field, {}, [](const auto& entry) { return entry.first; });
  if (place == written_.end() || place->first != field) {
    place = written_.emplace(place, field, page_ == nullptr ? Value() : page_->columns[field]->get(slot_));
  }
  return place->second;
}

Row Draft::row(const Schema& schema, std::string_view key) const {
  Row values = page_ == nullptr ? Row(schema.fields.size()) : page_->row(slot_);
  values[kKeyField] = std::string(key);
  for (const auto& [field, value] : written_) values[field] = value;
  return values;
}

void Draft::append_edits(RecordId id, std::vector<Edit>& edits, std::vector<Value>& previous) const {
  for (const auto& [field, value] : written_) {
    Value stored = page_->columns[field]->get(slot_);
    if (stored == value) continue;
    edits.push_back({id, field, false, value});
    previous.push_back(std::move(stored));
  }
}

}  // namespace kestrel
