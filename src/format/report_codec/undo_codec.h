// The old values that one version replaced, a group at a time, for where its report cannot give them.
#pragma once

#include "base/record/cells.h"
#include "base/record/layout.h"
#include "format/report_codec/change_codec.h"

namespace kestrel::report_codec {

/// A key that a version listed, removed or moved, and the id that it had before, if any.
struct KeyUndo {
  std::string key;
  std::optional<RecordId> id;

  bool operator==(const KeyUndo&) const = default;
};

/// One group's old values. A group of fields has absolute edits, which put back each field that was edited or
/// that a listing filled, and every field of a record that was removed.
struct Undo {
  std::vector<KeyUndo> keys;
  std::vector<Edit> edits;

  [[nodiscard]] bool empty() const { return keys.empty() && edits.empty(); }
};

/// By group. Those that are not in `groups` are left empty. It gives what the version's report cannot undo,
/// or else the rest, which the report implies: what its differences and masks replaced, and which fields of
/// an emptied or filled slot had no value.
std::vector<Undo> undo_of(const Layout& layout, const FlatChanges& applied, GroupSet groups,
                          bool implied = false);

/// In parts that each decode alone and fit a frame.
std::vector<Bytes> encode_undo(const Schema& schema, GroupIndex group, Undo undo);
/// Gives only the edits that `wanted` picks. Throws FormatError.
Undo decode_undo(const Schema& schema, GroupIndex group, ByteView part, const RecordFilter& wanted = {});

}  // namespace kestrel::report_codec
