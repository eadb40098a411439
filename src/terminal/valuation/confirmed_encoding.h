// A file that is not UTF-8 is read as the one whose layout was confirmed.
#pragma once

#include <functional>

#include "terminal/valuation/layout_store.h"

namespace kestrel::valuation {

/// The encoding of the layouts whose headers the text has, if they agree. It is empty otherwise, and for
/// UTF-8, which needs no call of `layouts`.
std::string confirmed_encoding(const std::string& text, const std::function<SavedLayouts()>& layouts);

}  // namespace kestrel::valuation
