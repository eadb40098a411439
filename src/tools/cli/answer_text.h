// Answers and valuations for people. Control characters in records never reach the screen.
#pragma once

#include "kestrel/status.h"
#include "terminal/valuation/valuation.h"

namespace kestrel::cli {

using TextRow = std::vector<std::string>;

/// A header, then each record's key and values as they are. An absent record has only its key.
std::vector<TextRow> rows_of(const Answer& answer);

/// None of these ends in a newline.
std::string describe(const Progress& progress);
/// The version, and whether more keys follow.
std::string summarise(const Answer& answer);
/// That, then the records.
std::string describe(const Answer& answer);
/// The totals, then their version.
std::string summarise(const valuation::Valuation& valuation, std::string_view separator = ": ");
/// That, then the lines that could not be valued, then at most `most_rows` positions.
std::string describe(const valuation::Valuation& valuation, const valuation::Portfolio& portfolio,
                     std::size_t most_rows = SIZE_MAX);

/// What replaces the screen with as much of the text as fits.
std::string as_screen(std::string_view text);

}  // namespace kestrel::cli
