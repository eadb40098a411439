// Codes one version's changes. The bytes stand alone: they need no model and no earlier report.
#pragma once

#include <array>

#include "base/record/changes.h"
#include "base/record/for_each.h"
#include "base/record/schema.h"
#include "format/report_codec/id_filter.h"

namespace kestrel::report_codec {

/// Given `previous`, one value for each edit, it turns numbers into differences where those are shorter.
/// No changes give no bytes.
Bytes encode_changes(const Schema& schema, const Changes& changes, std::span<const Value> previous = {},
                     const ForEach& for_each = nullptr);

/// Reads any part of coded changes without the others, and any record without most of the rest. What comes
/// back is sorted, within the limits and true to the schema's types, or FormatError is thrown.
class CodedChanges {
 public:
  /// Both must outlive it. `schema` may be later than the one that coded the changes.
  CodedChanges(const Schema& schema, ByteView bytes);

  // These append.
  void read_range_changes(std::vector<RangeChange>& range_changes) const;
  void read_removals(std::vector<RecordId>& removals, const RecordFilter& filter = {}) const;
  void read_listings(std::vector<Listing>& listings, const RecordFilter& filter = {}) const;
  void read_edits(std::vector<Edit>& edits, const RecordFilter& filter = {}) const;

  /// The same changes without the chunks of edits that are not needed. No bytes if nothing is left.
  [[nodiscard]] Bytes cut(const ChunkTest& needs) const;

 private:
  const Schema& schema_;
  std::uint8_t first_byte_ = 0;
  std::array<ByteView, 4> parts_;
};

/// Replaces `changes`, reusing its storage. It also reads the earlier coding that stored logs hold. Throws
/// FormatError.
void decode_changes(const Schema& schema, ByteView bytes, Changes& changes);

}  // namespace kestrel::report_codec
