#include "format/wire/schema_parts.h"

#include <algorithm>
#include <utility>

namespace kestrel::wire {

SchemaPart whole_schema(const Schema& schema) {
  SchemaPart part{.version = schema.version};
  Writer out(part.bytes);
  Schema aired = schema;
  for (Field& field : aired.fields) field.words.list = nullptr;
  write_schema(out, aired);
  part.size = static_cast<std::uint32_t>(part.bytes.size());
  return part;
}

std::optional<Bytes> PartCollector::take(const SchemaPart& part) {
  if (std::exchange(version_, part.version) != part.version || bytes_.size() != part.size) {
    bytes_.assign(part.size, 0);
    held_.assign(part.size, false);
  }
  std::ranges::copy(part.bytes, bytes_.begin() + part.at);
  std::fill_n(held_.begin() + part.at, part.bytes.size(), true);
  if (std::find(held_.begin(), held_.end(), false) != held_.end()) return std::nullopt;
  return std::exchange(*this, {}).bytes_;
}

std::optional<Schema> SchemaCollector::take(const SchemaPart& part) {
  const std::optional<Bytes> whole = part.version < parts_.version() ? std::nullopt : parts_.take(part);
  if (!whole) return std::nullopt;
  Reader in(*whole);
  Schema schema = read_schema(in);
  if (schema.version != part.version) throw FormatError("a beacon carries another version's schema");
  return schema;
}

}  // namespace kestrel::wire
