// Whether the name on a line is that of the security that its symbol stands for.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Notes how the names of one table's lines are to be checked.
void note_naming(const Lines& lines);

/// Whether the line seems to name another security. `feeds_name` is empty if it is not known.
bool is_named_otherwise(const valuation::Holding& holding, std::string_view feeds_name);

}  // namespace kestrel::holdings_file
