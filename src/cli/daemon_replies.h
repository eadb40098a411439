// The daemon's JSON read back, as far as the commands show it.
#pragma once

#include "kestrel/status.h"
#include "valuation/valuation.h"

namespace kestrel {

/// Live for an answer or a valuation. Throws InputError with the reason for a failure.
Progress progress_from_json(const std::string& text);
/// Each cell that has a value is its text.
Answer answer_from_json(const std::string& text);
/// `portfolio` is the one that was valued.
Valuation valuation_from_json(const std::string& text, const Portfolio& portfolio);

}  // namespace kestrel
