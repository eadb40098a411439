#include "tools/importer/commented_rows.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "tools/importer/column_habits.h"

namespace kestrel::importer {
namespace {

/// More keys with the mark than these are a habit of the source, unless the feed has them without it.
constexpr std::size_t kMostStrays = 5;
/// The feed is asked about no more keys than these.
constexpr std::size_t kSamples = 32;

/// Empty unless the key has the mark before something else, and is no stand-in such as "#N/A".
std::string_view without_mark(std::string_view key) {
  const std::size_t start = key.find_first_not_of('#');
  return start == 0 || start == std::string::npos || is_stand_in(std::string(key)) ? "" : key.substr(start);
}

}  // namespace

void check_commented_rows(const RecordSet& records, const ImportOptions& options) {
  if (options.all_rows) return;
  std::size_t marked = 0;
  std::vector<std::size_t> samples;
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (without_mark(records.key(index)).empty()) continue;
    ++marked;
    if (samples.size() < kSamples && !options.kept_lines.contains(records.line(index)))
      samples.push_back(index);
  }
  const auto is_listed = [&](std::string_view key) {
    return options.listed_record && options.listed_record(key).has_value();
  };
  if ((marked == records.size() && marked > kMostStrays) ||
      std::ranges::any_of(samples, [&](std::size_t index) { return is_listed(records.key(index)); }))
    return;
  const bool are_strays = marked <= kMostStrays && 2 * marked < records.size();
  for (const std::size_t index : samples) {
    if (!are_strays && !is_listed(without_mark(records.key(index)))) continue;
    throw InputError(
        fmt::format("line {0}, with the key {1}, may be commented out. If it is a record, give "
                    "--keep-line {0}. If not, remove it",
                    records.line(index), in_quotes(records.key(index))));
  }
}

}  // namespace kestrel::importer
