// What every record must satisfy before it enters a store. Each check throws InputError.
#pragma once

#include "base/record/value_view.h"
#include "server/store/page.h"

namespace kestrel::store {

/// What a value counts towards kMaxRecordBytes.
inline std::size_t plain_bytes(const Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return text->size();
  return has_value(value) ? sizeof(std::int64_t) : 0;
}

[[noreturn]] void refuse_value_type(const Schema& schema, std::size_t field);
inline void check_value_type(const Schema& schema, std::size_t field, ValueView value) {
  if (field >= schema.fields.size() || (value.has_value() && value.is_number() == holds_text(schema, field)))
    refuse_value_type(schema, field);
}
void check_record_size(std::size_t bytes);
void check_record_size(const Row& row);
/// The Python publisher knows it by its last words.
std::string refusal_to_list(std::string_view key);

}  // namespace kestrel::store
