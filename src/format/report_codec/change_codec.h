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

/// Replaces `changes`, reusing its storage. `schema` may be later than the one that coded them.
/// What comes back is sorted, within the limits and true to the schema's types, or FormatError is thrown.
void decode_changes(const Schema& schema, ByteView bytes, Changes& changes);

/// The same in small parts, which apply one after another: all but the edits, and then those, a few whole
/// records at a time. `part` is storage to reuse. Parts may have been taken before FormatError is thrown.
void decode_changes_in_parts(const Schema& schema, ByteView bytes, Changes& part,
                             const std::function<void(const Changes&)>& take);

}  // namespace kestrel::report_codec
