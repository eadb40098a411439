#include "base/csv/placeholder.h"

#include <algorithm>
#include <array>

#include "base/csv/column_name.h"
#include "base/csv/row_reader.h"

namespace kestrel::csv {

bool is_placeholder(std::string_view cell) {
  constexpr auto kWords =
      std::to_array<std::string_view>({"n/a", "na", "n.a.", "#n/a", "#n/a n/a", "#nv", "nan", "null", "none",
                                       "nil", "#value!", "#div/0!", "#ref!", "–", "—"});
  constexpr std::size_t kLongest = 8;
  cell = trimmed(cell);
  if (cell.empty() || cell.size() > kLongest) return false;
  return cell.find_first_not_of("-.?") == std::string::npos ||
         std::ranges::count(kWords, folded_name(cell)) > 0;
}

}  // namespace kestrel::csv
