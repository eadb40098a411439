// Numbers as people and spreadsheets write them.
#pragma once

#include <optional>
#include <string>

namespace kestrel::csv {

/// Respells a number with a leading minus, a point and no thousands marks, and keeps any exponent. It takes
/// brackets or a trailing minus for a negative, and Western or Indian groups split by the other of '.' and
/// ',', a space or an apostrophe. Gives nothing if the text is no number under this decimal mark.
std::optional<std::string> plain_number(std::string_view text, char decimal_mark);

}  // namespace kestrel::csv
