// Answers and valuations as CSV: a header, then a row for each key or position, with every digit.
#pragma once

#include "valuation/valuation.h"

namespace kestrel {

/// Neither ends in a newline.
std::string to_csv(const Answer& answer);
std::string to_csv(const Valuation& valuation);

}  // namespace kestrel
