// Reports to and from flat arrays, as a server codes and reads them. The bytes are those of section_codec.h.
#pragma once

#include "base/record/cells.h"
#include "base/record/commit.h"
#include "base/record/for_each.h"
#include "base/record/section.h"
#include "format/report_codec/forms.h"
#include "format/report_codec/lessons.h"

namespace kestrel::report_codec {

/// `keys` has all but the edits, which are absolute and say what they replace. With `lessons` from similar
/// reports it takes far less time, and a few more bytes. It brings them up to date.
Bytes encode_cells(const Schema& schema, const Changes& keys, const CellList& edits,
                   const ForEach& for_each = nullptr, const Forms& forms = {},
                   ReportLessons* lessons = nullptr);

/// Replaces `changes` with those of a report that any release has logged, and reuses their memory. Throws
/// FormatError.
void decode_report(const Schema& schema, ByteView report, FlatChanges& changes,
                   const ForEach& for_each = nullptr);

/// As for changes that are held as edits. They have been applied.
BySection<Bytes> encode_flat_sections(const Schema& schema, const Layout& layout, const Commit& commit,
                                      const FlatChanges& changes, const ForEach& for_each);

}  // namespace kestrel::report_codec
