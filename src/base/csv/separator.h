// Finds the character that parts a file's cells, from the start of its text.
#pragma once

#include <optional>
#include <string_view>

namespace kestrel::csv {

struct SeparatorChoice {
  char likeliest = ',';       ///< The one of , ; tab | that gives the rows the most even shape.
  std::optional<char> rival;  ///< Another that fits them as well, as ';' does in AAPL;164,65.
};

/// `sample` must end with a whole row.
SeparatorChoice choose_separator(std::string_view sample);

}  // namespace kestrel::csv
