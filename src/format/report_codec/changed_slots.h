// Lists the slots in which coded changes touch some fields, without making any edit's value.
#pragma once

#include <functional>

#include "base/record/schema.h"

namespace kestrel::report_codec {

/// Appends those that are emptied or filled, and those with an edit of a field that `counts`. Throws
/// FormatError.
void list_changed_slots(const Schema& schema, ByteView coded, const std::function<bool(FieldIndex)>& counts,
                        std::vector<RecordId>& ids);

}  // namespace kestrel::report_codec
