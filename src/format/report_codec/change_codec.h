// Codes one version's changes. The bytes stand alone: they need no model and no earlier report.
#pragma once

#include "base/record/changes.h"
#include "base/record/for_each.h"
#include "base/record/schema.h"

namespace kestrel::report_codec {

/// Codes absolute edits. Given `previous`, one value for each edit, it may turn some into differences.
/// No changes give no bytes.
Bytes encode_changes(const Schema& schema, const Changes& changes, std::span<const Value> previous = {},
                     const ForEach& for_each = nullptr);

/// Picks the records whose edits are wanted. It is asked about each once, in order.
using RecordFilter = std::function<bool(RecordId)>;

/// Replaces `changes`, reusing its storage. `schema` may be later than the one that coded them.
/// What comes back is sorted, within the limits and true to the schema's types, or FormatError is thrown.
/// With a filter it gives only the edits that are wanted, and stops once it has those.
void decode_changes(const Schema& schema, ByteView bytes, Changes& changes,
                    const RecordFilter& wanted = nullptr);

}  // namespace kestrel::report_codec
