// Commands typed as one line of text.
#pragma once

#include <string>
#include <vector>

namespace kestrel::resp {

/// Splits at spaces, with the quotes and escapes of redis-cli. Throws FormatError.
std::vector<std::string> split_inline(std::string_view line);

}  // namespace kestrel::resp
