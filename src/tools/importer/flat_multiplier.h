// Notices records that look like bonds or contracts, and would get the feed's one multiplier. A look decides
// nothing: it is only a reason to ask the operator.
#pragma once

#include <functional>

#include "base/record/schema.h"
#include "tools/importer/record_set.h"

namespace kestrel::importer {

/// The question, which ends with a clause such as "If it is right". Empty if there is none. A kind of which
/// the file has a record that is not new has been asked about before.
std::string doubt_of_flat_multiplier(const Schema& schema, const RecordSet& records,
                                     const std::function<bool(std::size_t)>& is_new);

}  // namespace kestrel::importer
