// Proposes a feed's valuation rules from the names of its fields.
#pragma once

#include "base/record/schema.h"

namespace kestrel::importer {

/// For Schema::valuation. Empty if no field is named like a price. Adds to `notes` what a person should
/// check.
std::string draft_valuation(const std::vector<Field>& fields, const std::vector<std::string>& units,
                            std::vector<std::string>& notes);

}  // namespace kestrel::importer
