#include "server/uplink/popularity.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/csv/row_reader.h"
#include "base/record/basics.h"

namespace kestrel::uplink {
namespace {

using Weighted = std::vector<std::pair<double, std::string>>;

std::optional<double> weight_in(const csv::TableRow& row) {
  if (row.misquoted || row.cells.size() != 2) return std::nullopt;
  const std::string_view text = csv::trimmed(row.cells[1]);
  double weight = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), weight);
  if (error != std::errc() || end != text.data() + text.size() || !std::isfinite(weight)) return std::nullopt;
  return weight;
}

void keep_heaviest(Weighted& keys, std::size_t most) {
  std::ranges::stable_sort(keys, std::greater(), &Weighted::value_type::first);
  keys.resize(std::min(keys.size(), most));
}

}  // namespace

std::vector<std::string> read_popular_keys(const std::filesystem::path& file, std::size_t most) {
  Weighted weighted;
  csv::RowReader rows(csv::unpacked_file(file));
  for (bool first = true; const csv::TableRow* row = rows.next(); first = false) {
    const std::optional<double> weight = weight_in(*row);
    if (!weight && !first) {
      throw InputError(file.string() + ", line " + std::to_string(row->line) + ": wanted a key and a weight");
    }
    if (weight && *weight > 0) weighted.emplace_back(*weight, csv::trimmed(row->cells[0]));
    if (weighted.size() > 4 * most) keep_heaviest(weighted, most);
  }
  keep_heaviest(weighted, most);
  std::vector<std::string> keys;
  for (auto& [weight, key] : weighted) keys.push_back(std::move(key));
  return keys;
}

}  // namespace kestrel::uplink
