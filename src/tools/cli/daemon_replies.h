// The daemon's JSON read back, as far as the commands show it.
#pragma once

#include "kestrel/status.h"
#include "terminal/valuation/valuation.h"

namespace kestrel::cli {

/// Live for an answer or a valuation. Throws InputError with the reason for a failure.
Progress progress_from_json(const std::string& text);
/// The age that a live line states.
std::chrono::nanoseconds age_in(const std::string& line);
/// A live line with this added to its age.
std::string older_by(std::string line, std::chrono::nanoseconds span);
/// Each cell that has a value is its text.
Answer answer_from_json(const std::string& text);
valuation::Valuation valuation_from_json(const std::string& text);

}  // namespace kestrel::cli
