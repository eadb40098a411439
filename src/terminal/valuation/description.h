// What a line's description says of it. A bond or a warrant is often listed under its issuer's ticker.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Reads the cell as the name of a security. A share's name is its issuer, and then only words and figures
/// that describe a share. With anything else, the line counts only if its own figures show that it is what
/// the feed has under its symbol.
void question_description(Entry& entry, std::size_t column);

/// The same for a cell that need not be a name, such as a note or a class, if it names a kind of security.
/// `has_two_kinds` says that the column has the line's symbol both as a debt and as something else.
void question_kind(Entry& entry, std::size_t column, bool has_two_kinds);

/// The same for a class that is not understood.
void question_unknown_kind(Entry& entry, std::size_t column);

/// The same for the heading that the line stands under.
void question_section(Entry& entry, std::string_view section);

}  // namespace kestrel::holdings_file
