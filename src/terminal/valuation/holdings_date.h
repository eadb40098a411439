// Whether a file's quantities allow for a corporate action. Only its owner can say how old they are.
#pragma once

#include "kestrel/answer.h"

namespace kestrel::valuation {

/// A day, which stands for its start in UTC, or a time with its zone. Nothing for no text. Throws InputError.
std::optional<Timestamp> parse_holdings_date(const std::string& text);

/// Why a line with an action at that time is not valued. Empty if the holdings are from after it.
std::string doubt_of_action(Timestamp action, std::optional<Timestamp> holdings_date);

}  // namespace kestrel::valuation
