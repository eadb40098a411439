#include "tools/importer/draft_schema.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/csv/column_name.h"
#include "base/record/limits.h"
#include "base/record/text.h"
#include "tools/importer/column_profile.h"
#include "tools/importer/draft_valuation.h"
#include "tools/importer/row_walk.h"
#include "tools/importer/saved_options.h"
#include "tools/importer/units.h"

namespace kestrel::importer {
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
  Field field;
  std::vector<std::string> notes;  ///< On the field.
};

using Notes = std::vector<std::string>;

/// Lower is better. None for a column that is no key, however distinct its cells.
std::optional<int> rank_as_key(const Field& field) {
  constexpr auto kSymbols =
      std::to_array<std::string_view>({"symbol", "ticker", "key", "trading symbol", "tradingsymbol"});
  const std::string name = csv::bare_name(field.name);
  if (std::ranges::count(kSymbols, name) > 0) return 0;
  if (field.type == FieldType::kText) return 1;
  if (name == "strike" || name == "strike price") return 0;
  if (field.type == FieldType::kInt) return 2;
  return std::nullopt;
}

std::string guess_key(std::vector<Candidate>& candidates, Notes& notes) {
  const Field* best = nullptr;
  for (Candidate& candidate : candidates) {
    const std::optional<int> rank = rank_as_key(candidate.field);
    if (rank && (best == nullptr || rank < rank_as_key(*best)) && candidate.uniqueness.holds())
      best = &candidate.field;
  }
  if (best == nullptr)
    throw InputError("no column tells all the rows apart: name the key's columns with --key");
  notes.push_back(fmt::format("Chose {} as the key, since it tells all the rows apart. --key chooses another",
                              in_quotes(best->name)));
  return best->name;
}

/// A file whose cells are parted by commas has decimal points, unless something speaks against it.
void settle_two_way(const ColumnProfile& profile, bool may_assume_point, Notes& notes) {
  const std::optional<CellAt>& cell = profile.marks().two_way_cell();
  if (!cell || !profile.is_numeric('.') || !profile.is_numeric(',')) return;
  if (!may_assume_point || !profile.is_numeric(std::nullopt) || profile.marks().looks_grouped())
    refuse_two_way(profile.name(), *cell);
  notes.push_back(
      fmt::format("Read {} with a decimal point: {}. If that parts thousands, give --decimal-mark ,",
                  in_quotes(profile.name()), cell->describe()));
}

/// The mark that the file's numbers prove. None if they are all written plainly.
std::optional<char> find_decimal_mark(const std::vector<Candidate>& candidates, char separator,
                                      Notes& notes) {
  const auto only_with = [&](std::optional<char> mark, std::optional<char> other) {
    return std::ranges::any_of(candidates, [&](const Candidate& it) {
      return it.profile.is_numeric(mark) && !it.profile.is_numeric(other);
    });
  };
  const bool point = only_with('.', ',');
  const bool comma = only_with(',', '.');
  // Only between semicolons is a comma so usual that a column such as 1,2 speaks for the others.
  const bool is_comma_sure = separator == ';' || std::ranges::any_of(candidates, [](const Candidate& it) {
                               return it.profile.is_numeric(',') && it.profile.marks().proves_comma();
                             });
  const bool is_point_sure = std::ranges::any_of(candidates, [&](const Candidate& it) {
    return it.profile.is_numeric('.') && it.profile.marks().settles_point(separator);
  });
  if (point == comma || (comma && !is_comma_sure) || (point && separator != ',' && !is_point_sure)) {
    for (const Candidate& candidate : candidates)
      settle_two_way(candidate.profile, separator == ',' && !comma, notes);
  }
  const char mark = comma && !point ? ',' : '.';
  if (!only_with(mark, std::nullopt)) return std::nullopt;
  notes.push_back(fmt::format("Read formatted numbers with the decimal mark '{}'", mark));
  return mark;
}

void add_placeholders(const Candidate& candidate, ImportOptions& options, Notes& notes) {
  if (candidate.field.type == FieldType::kText) return;
  for (const std::string& mark : candidate.profile.placeholders()) {
    const bool can_be_named = candidate.field.name.find('=') == std::string::npos;
    options.no_value.push_back(fmt::format("{}={}", can_be_named ? candidate.field.name : "", mark));
    notes.push_back(
        fmt::format("Took {} in {} for no value", in_quotes(mark), in_quotes(candidate.field.name)));
  }
}

std::string name_of_key(const TableFile& table, const std::vector<std::string>& columns) {
  if (columns.size() == 1) return table.columns()[table.column(columns.front())];
  std::string name = "key";
  while (table.find_column(name)) name += '_';
  return name;
}

std::vector<Candidate> profile_columns(TableFile& table, Notes& notes) {
  const ImportOptions& options = table.options();
  for (const std::string& name : options.key_columns) std::ignore = table.column(name);
  std::vector<Candidate> candidates;
  for (std::size_t column = 0; column < table.columns().size(); ++column) {
    if (!table.ignores(column)) candidates.push_back({.column = column, .profile = {table, column}});
  }
  walk_rows(table, options.max_bad_rows, notes, [&](const csv::TableRow& row) {
    for (Candidate& candidate : candidates) {
      candidate.profile.add(row);
      if (options.key_columns.empty()) candidate.uniqueness.add(row.cells[candidate.column]);
    }
  });
  return candidates;
}

DraftedSchema draft_table(const std::filesystem::path& file, ImportOptions options) {
  options.is_first_file = true;
  TableFile table(csv::unpacked_file(file), options, options.key_columns);
  DraftedSchema draft;
  std::vector<Candidate> candidates = profile_columns(table, draft.notes);
  if (!options.decimal_mark)
    options.decimal_mark = find_decimal_mark(candidates, table.separator(), draft.notes);
  for (Candidate& it : candidates) it.field = it.profile.field(options.decimal_mark, it.notes);
  std::erase_if(candidates, [&](const Candidate& it) {
    const bool is_row_number = it.column == 0 && it.field.type == FieldType::kInt;
    return table.is_unnamed(it.column) && (it.profile.is_empty() || is_row_number);
  });
  const std::string key = options.key_columns.empty() ? guess_key(candidates, draft.notes)
                                                      : name_of_key(table, options.key_columns);
  draft.schema.fields.push_back({.name = key});
  std::vector<Field> well_named;
  std::vector<std::size_t> number_columns;
  for (const Candidate& candidate : candidates) {
    if (candidate.field.name == key) continue;
    draft.schema.fields.push_back(candidate.field);
    draft.notes.insert(draft.notes.end(), candidate.notes.begin(), candidate.notes.end());
    add_placeholders(candidate, options, draft.notes);
    if (has_unit(candidate.field)) number_columns.push_back(candidate.column);
    if (!table.is_repeated(candidate.column)) well_named.push_back(candidate.field);
  }
  options.units = check_units(table, number_columns);
  check_fields(draft.schema.fields);
  draft.schema.valuation = draft_valuation(well_named, options.units, draft.notes);
  if (!table.has_header()) options.column_names = table.columns();
  draft.schema.import = options_to_json(options, table.own_names());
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

}  // namespace kestrel::importer
