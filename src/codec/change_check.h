// The rules that decoded changes must meet before anything applies them.
#pragma once

#include "record/changes.h"
#include "record/schema.h"

namespace kestrel {

/// Throws FormatError unless `changes` is sorted, within the limits and true to the schema's types.
void check_changes(const Schema& schema, const Changes& changes);

}  // namespace kestrel
