// Codes one version's changes. The bytes stand alone: they need no model and no earlier report.
#pragma once

#include "record/changes.h"
#include "record/for_each.h"
#include "record/schema.h"

namespace kestrel {

/// Codes absolute edits. Given `previous`, one value for each edit, it may turn some into differences.
/// No changes give no bytes.
Bytes encode_changes(const Schema& schema, const Changes& changes, std::span<const Value> previous = {},
                     const ForEach& for_each = nullptr);

/// Replaces `changes`, reusing its storage. `schema` may be later than the one that coded them.
/// What comes back is sorted, within the limits and true to the schema's types, or FormatError is thrown.
void decode_changes(const Schema& schema, ByteView bytes, Changes& changes);

}  // namespace kestrel
