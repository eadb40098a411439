// Lists differ in how they write accents, so names are compared without them.
#pragma once

#include <string>
#include <vector>

namespace kestrel::holdings_file {

/// The ways to write a name in ASCII: "Müller" gives "Muller" and "Mueller". None if it has another script.
std::vector<std::string> in_plain_letters(std::string_view name);

}  // namespace kestrel::holdings_file
