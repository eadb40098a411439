// Makes one report of several that were coded apart.
#pragma once

#include "base/record/bytes.h"

namespace kestrel::report_codec {

/// Each comes from encode_report. Only the first may have changes other than edits, and the edits of each
/// must be to higher ids than those of the one before.
Bytes join_reports(std::vector<Bytes> reports);

}  // namespace kestrel::report_codec
