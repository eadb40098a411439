#include "tools/loader/new_keys.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv/column_name.h"
#include "base/record/text.h"
#include "tools/importer/units.h"

namespace kestrel::loader {
namespace {

/// Without what a spreadsheet or an editor may change: spaces, leading zeros and case.
std::string loose_key(std::string_view key) {
  std::string loose = csv::folded_name(key);
  return loose.erase(0, loose.find_first_not_of('0'));
}

/// How the keys that are listed already stand in the file.
struct ListedKeys {
  std::size_t longest = 0;
  std::uint64_t last_line = 0;
  bool are_sorted = true;

  ListedKeys(const importer::RecordSet& records, const std::vector<bool>& is_new) {
    for (std::size_t index = 0; index < records.size(); ++index) {
      if (is_new[index]) continue;
      longest = std::max(longest, records.key(index).size());
      are_sorted = are_sorted && records.line(index) > last_line;
      last_line = std::max(last_line, records.line(index));
    }
  }
};

/// A message fills no column of numbers, and no column at all of a file that has none.
bool lacks_values(const Schema& schema, const importer::ImportedFile& file, std::size_t index) {
  const Row row = file.records.row(index);
  const auto is_number = [&](FieldIndex field) { return importer::has_unit(schema.fields[field]); };
  const bool has_numbers = std::ranges::any_of(file.fields, is_number);
  return !file.fields.empty() && std::ranges::none_of(file.fields, [&](FieldIndex field) {
    return has_value(row[field]) && (!has_numbers || is_number(field));
  });
}

bool is_unlike_keys(const importer::RecordSet& records, std::size_t index, const ListedKeys& listed) {
  const std::string_view key = records.key(index);
  const bool is_phrase = key.find(' ') != std::string::npos &&
                         std::ranges::any_of(key, [](char it) { return it >= 'a' && it <= 'z'; });
  const std::uint64_t line = records.line(index);
  const bool is_in_order = (index == 0 || records.line(index - 1) < line) &&
                           (index + 1 == records.size() || records.line(index + 1) > line);
  // New listings may follow a sorted list.
  return is_phrase || key.size() > listed.longest + 1 ||
         (listed.are_sorted && !is_in_order && line < listed.last_line);
}

}  // namespace

std::optional<std::string> doubt_of_new_keys(const Schema& schema, const importer::ImportedFile& file,
                                             const std::vector<bool>& is_new,
                                             const std::vector<std::string>& lacking) {
  const importer::RecordSet& records = file.records;
  const ListedKeys listed(records, is_new);
  std::map<std::string, std::string_view> by_loose_key;
  for (const std::string& key : lacking) by_loose_key.emplace(loose_key(key), key);
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (!is_new[index]) continue;
    const std::string_view key = records.key(index);
    if (const auto found = by_loose_key.find(loose_key(key)); found != by_loose_key.end()) {
      return fmt::format("line {} has the key {}, which may be the record of {}", records.line(index),
                         in_quotes(key), in_quotes(found->second));
    }
    if (is_unlike_keys(records, index, listed) && lacks_values(schema, file, index)) {
      return fmt::format("line {} lacks values, and may be a message and no new key: {}", records.line(index),
                         in_quotes(key));
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::loader
