// Answers and valuations for people. Control characters in records never reach the screen.
#pragma once

#include "kestrel/status.h"
#include "valuation/valuation.h"

namespace kestrel {

/// None of these ends in a newline.
std::string describe(const Progress& progress);
std::string describe(const Answer& answer);
/// The totals, then their version.
std::string summarise(const Valuation& valuation, std::string_view separator = ": ");
/// That, then the lines that could not be valued, then at most `most_rows` positions.
std::string describe(const Valuation& valuation, const Portfolio& portfolio,
                     std::size_t most_rows = SIZE_MAX);

/// What replaces the screen with as much of the text as fits.
std::string as_screen(std::string_view text);

}  // namespace kestrel
