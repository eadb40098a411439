#include "server/store/record_checks.h"

#include <fmt/core.h>

#include "base/record/limits.h"
#include "base/record/text.h"

namespace kestrel::store {

void refuse_value_type(const Schema& schema, std::size_t field) {
  if (field >= schema.fields.size())
    throw InputError(fmt::format("the schema has no field number {}", field));
  throw InputError(fmt::format("a value does not match the type of field '{}'", schema.fields[field].name));
}

void check_record_size(std::size_t bytes) {
  if (bytes > kMaxRecordBytes) {
    throw InputError(fmt::format("a record may have {} bytes at most, and this one would have {}",
                                 kMaxRecordBytes, bytes));
  }
}

void check_record_size(const Row& row) {
  std::size_t bytes = 0;
  for (const Value& value : row) bytes += plain_bytes(value);
  check_record_size(bytes);
}

std::string refusal_to_list(std::string_view key) {
  return "the feed has no key " + in_quotes(key) + ", and this publisher may not list one";
}

}  // namespace kestrel::store
