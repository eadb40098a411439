// The schema as beacons carry it: whole if the link has room, and otherwise a part in each.
#pragma once

#include "base/record/schema.h"

namespace kestrel::wire {

/// A run of the bytes in which a schema airs. In one lineage, equal versions mean equal bytes.
struct SchemaPart {
  std::uint32_t version = 0;
  std::uint32_t size = 0;  ///< Of the whole schema.
  std::uint32_t at = 0;
  Bytes bytes;
};

SchemaPart whole_schema(const Schema& schema);

/// Joins the parts of one version, in whatever order and sizes they come. A part of another starts it afresh.
class PartCollector {
 public:
  /// Gives the whole with the part that completes it, and then starts afresh.
  std::optional<Bytes> take(const SchemaPart& part);

  [[nodiscard]] std::uint32_t version() const { return version_; }
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_.size() + held_.size() / 8; }

 private:
  std::uint32_t version_ = 0;
  Bytes bytes_;
  std::vector<bool> held_;  ///< One for each byte.
};

/// Joins the parts of one lineage's latest schema.
class SchemaCollector {
 public:
  /// Gives the schema with the part that completes it, and then starts afresh. Throws FormatError.
  std::optional<Schema> take(const SchemaPart& part);

  [[nodiscard]] std::size_t memory_bytes() const { return parts_.memory_bytes(); }

 private:
  PartCollector parts_;
};

}  // namespace kestrel::wire
