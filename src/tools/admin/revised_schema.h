// The changes that a running feed's schema can take. Each throws InputError for one that it cannot.
#pragma once

#include "base/record/schema.h"

namespace kestrel::admin {

/// With the fields as one new group.
Schema extended_schema(Schema live, const std::vector<Field>& fields);

/// With the "valuation" and "import" of a schema.json. One that is left out stays, and a null removes it.
/// Any fields and groups in the file must be the feed's.
Schema revised_schema(const Schema& live, std::string_view json);

/// With a new channel that is filling, or unchanged if it has just that channel already. Throws InputError.
Schema with_channel(Schema live, const std::string& name, const std::vector<std::string>& prefixes);

}  // namespace kestrel::admin
