// What the reader of a total must know about its lines and rates, for a form that has no room for a list.
#pragma once

#include "terminal/valuation/valuation.h"

namespace kestrel::forms {

/// Each starts with a word of ours. Of each kind, the first few are told and the rest are counted.
std::vector<std::string> remarks_on(const valuation::Valuation& valuation);

}  // namespace kestrel::forms
