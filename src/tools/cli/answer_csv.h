// Answers and valuations as CSV: a header, then a row for each key or position, with every digit.
#pragma once

#include "terminal/valuation/valuation.h"

namespace kestrel::cli {

/// Neither ends in a newline.
std::string to_csv(const Answer& answer, bool with_header = true);
std::string to_csv(const valuation::Valuation& valuation);

}  // namespace kestrel::cli
