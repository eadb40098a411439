// One piece of a report, before it is coded or after it is decoded.
#pragma once

#include "base/record/cells.h"
#include "base/record/for_each.h"
#include "format/report_codec/forms.h"
#include "format/report_codec/lessons.h"

namespace kestrel::report_codec {

struct PlainPiece {
  Changes keys;  ///< All but the edits.
  CellList edits;
  RecordId first = UINT32_MAX;
  RecordId last = 0;
  GroupSet groups = 0;
};

/// Turns absolute cells into differences and masks, wherever that takes less air than their values and their
/// old values would.
void make_reversible(const Layout& layout, const Forms& forms, CellList& edits);

/// As encode_changes, but the edits of `keys` are left out. `lessons` may be null.
Bytes encode_piece(const Schema& schema, const Changes& keys, const CellList& edits, const ForEach& for_each,
                   PieceLessons* lessons);
/// As decode_changes. The edits are sorted without repeats.
PlainPiece decode_piece(const Schema& schema, ByteView bytes);

}  // namespace kestrel::report_codec
