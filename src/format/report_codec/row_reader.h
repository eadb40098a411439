// Reads the records that a filter picks, and decodes only the chunks that hold them.
#pragma once

#include "base/record/cells.h"
#include "base/record/schema.h"
#include "format/report_codec/id_filter.h"

namespace kestrel::report_codec {

/// Appends the cells of the picked records, by id and then field, which may be the key. They are true to the
/// schema's types. Throws FormatError, though a filter may pass over damage.
void read_rows(const Schema& schema, ByteView bytes, std::size_t records_in_chunk, const RecordFilter& filter,
               std::vector<Edit>& cells);

/// Appends the records of coded edits that change a field that `counts`. It makes no value. Throws
/// FormatError.
void list_changed(const Schema& schema, ByteView bytes, const std::function<bool(FieldIndex)>& counts,
                  std::vector<RecordId>& ids);

/// The cells of every record of coded edits, which may not change a key.
CellList read_all_edits(const Schema& schema, ByteView bytes);

/// Coded edits without the chunks that are not needed, or no bytes if none is. Throws FormatError.
Bytes cut_rows(const Schema& schema, ByteView bytes, const ChunkTest& needs);

}  // namespace kestrel::report_codec
