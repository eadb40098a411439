#include "format/wire/schema_parts.h"

#include <algorithm>
#include <utility>

namespace kestrel::wire {

SchemaPart whole_schema(const Schema& schema) {
  SchemaPart part{.version = schema.version};
  Writer out(part.bytes);
  write_schema(out, schema);
  part.size = static_cast<std::uint32_t>(part.bytes.size());
  return part;
}

std::optional<Schema> SchemaCollector::take(const SchemaPart& part) {
  if (part.version < version_) return std::nullopt;
  if (std::exchange(version_, part.version) != part.version || bytes_.size() != part.size) {
    bytes_.assign(part.size, 0);
    held_.assign(part.size, false);
  }
  std::ranges::copy(part.bytes, bytes_.begin() + part.at);
  std::fill_n(held_.begin() + part.at, part.bytes.size(), true);
  if (std::find(held_.begin(), held_.end(), false) != held_.end()) return std::nullopt;

  const Bytes whole = std::exchange(*this, {}).bytes_;
  Reader in(whole);
  Schema schema = read_schema(in);
  if (schema.version != part.version) throw FormatError("a beacon carries another version's schema");
  return schema;
}

}  // namespace kestrel::wire
