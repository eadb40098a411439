// Decides which fields air together.
#pragma once

#include "record/schema.h"

namespace kestrel {

using Groups = std::vector<std::vector<FieldIndex>>;

/// The groups of a schema with these fields, the key first. `wanted` holds the groups that its JSON names,
/// most wanted first: each is ascending and not empty, and none holds the key or a field of another.
Groups group_fields(const std::vector<Field>& fields, const Groups& wanted);

}  // namespace kestrel
