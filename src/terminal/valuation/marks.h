// Signs, flags and other marks that are no words. The words of a header say nothing about them, and neither
// does a row's value.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Doubts the lines, of cash too, that have a minus in a column of its own, under whatever header.
void doubt_signs(std::span<Entry> entries, std::size_t width);

/// Whether the column divides the lines into yes and no, by a flag or by a date that only some of them have.
bool holds_flags(const Lines& lines, std::size_t column);

}  // namespace kestrel::holdings_file
