// What every record must satisfy before it enters a store. Each check throws InputError.
#pragma once

#include "base/record/schema.h"

namespace kestrel::store {

/// What a value counts towards kMaxRecordBytes.
inline std::size_t plain_bytes(const Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return text->size();
  return has_value(value) ? sizeof(std::int64_t) : 0;
}

void check_value_type(const Schema& schema, std::size_t field, const Value& value);
void check_record_size(std::size_t bytes);
void check_record_size(const Row& row);

}  // namespace kestrel::store
