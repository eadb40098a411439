#include "import/draft_schema.h"

#include <fmt/format.h>

#include <algorithm>

#include "import/column_profile.h"
#include "import/row_walk.h"
#include "record/limits.h"
#include "record/text.h"

namespace kestrel {
namespace {

/// Tells whether a column could be the key. It looks for repeats at each doubling, so most columns drop out
/// early.
class Uniqueness {
 public:
  void add(std::string_view cell) {
    possible_ = possible_ && !cell.empty() && cell.size() <= kMaxKeyBytes;
    if (!possible_) return;
    hashes_.push_back(std::hash<std::string_view>()(cell));
    if (std::has_single_bit(hashes_.size())) holds();
  }

  bool holds() {
    std::ranges::sort(hashes_);
    possible_ = possible_ && std::ranges::adjacent_find(hashes_) == hashes_.end();
    return possible_;
  }

 private:
  bool possible_ = true;
  std::vector<std::size_t> hashes_;
};

struct Candidate {
  std::size_t column;
  ColumnProfile profile;
  Uniqueness uniqueness;
};

std::string guess_key(std::vector<Candidate>& candidates, std::vector<std::string>& notes) {
  std::optional<Field> best;
  for (Candidate& candidate : candidates) {
    std::vector<std::string> unused;
    const Field field = candidate.profile.field(unused);
    const bool is_better = field.type == FieldType::kText || (!best && field.type == FieldType::kInt);
    if (is_better && candidate.uniqueness.holds()) best = field;
    if (best && best->type == FieldType::kText) break;
  }
  if (!best) throw InputError("no column tells all the rows apart: name the key's columns with --key");
  notes.push_back(fmt::format("Chose {} as the key, since it tells all the rows apart. --key chooses another",
                              in_quotes(best->name)));
  return best->name;
}

std::string name_of_key(const TableFile& table, const std::vector<std::string>& columns) {
  if (columns.size() == 1) return table.columns()[table.column(columns.front())];
  std::string name = "key";
  while (table.find_column(name)) name += '_';
  return name;
}

DraftedSchema draft_table(const std::filesystem::path& file, const ImportOptions& options) {
  TableFile table(file, options, {});
  for (const std::string& name : options.key_columns) std::ignore = table.column(name);
  std::vector<Candidate> candidates;
  for (std::size_t column = 0; column < table.columns().size(); ++column) {
    if (table.ignores(column)) continue;
    candidates.push_back(
        {column, {table.columns()[column], {table, column, options}, options.decimal_mark}, {}});
  }
  DraftedSchema draft;
  walk_rows(table, options.max_bad_rows, draft.notes, [&](const TableRow& row) {
    for (Candidate& candidate : candidates) {
      candidate.profile.add(row);
      if (options.key_columns.empty()) candidate.uniqueness.add(row.cells[candidate.column]);
    }
  });
  const std::string key = options.key_columns.empty() ? guess_key(candidates, draft.notes)
                                                      : name_of_key(table, options.key_columns);
  draft.schema.fields.push_back({.name = key});
  for (const Candidate& candidate : candidates) {
    if (table.columns()[candidate.column] != key)
      draft.schema.fields.push_back(candidate.profile.field(draft.notes));
  }
  check_fields(draft.schema.fields);
  return draft;
}

}  // namespace

DraftedSchema draft_schema(const std::filesystem::path& file, const ImportOptions& options) {
  try {
    return draft_table(file, options);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace kestrel
