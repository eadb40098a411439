// Proposes the rules by which a feed's instruments are valued.
#pragma once

#include "tools/drafting/notes.h"
#include "tools/drafting/price_terms.h"
#include "tools/importer/input_file.h"
#include "tools/importer/source.h"

namespace kestrel::drafting {

struct DraftedRules {
  std::string json;                   ///< For Schema::valuation. Empty if it proposes none.
  std::vector<std::string> no_value;  ///< COLUMN=MARK for each mark among the multipliers.
};

/// Chooses columns by their names, and then looks at their values. `source` fills the fields of `schema`.
/// The rules have a question for each of the terms that is open. Throws InputError.
DraftedRules draft_valuation(const importer::InputFile& file, const importer::Source& source,
                             const Schema& schema, const PriceTerms& terms, Notes& notes);

/// Whether the schema's rules take a currency, a multiplier or a name from this field.
bool describes_instruments(const Schema& schema, const std::string& field);

}  // namespace kestrel::drafting
