#include "tools/drafting/draft_schema.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv/column_name.h"
#include "base/record/limits.h"
#include "base/record/text.h"
#include "tools/drafting/column_profile.h"
#include "tools/drafting/draft_source.h"
#include "tools/drafting/draft_valuation.h"
#include "tools/importer/saved_options.h"
#include "tools/importer/source_options.h"
#include "tools/importer/source_reader.h"

namespace kestrel::drafting {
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

/// Lower is better. None for a column that is no key, however distinct its cells.
std::optional<int> rank_as_key(const Field& field) {
  const std::string name = csv::bare_name(field.name);
  if (is_named_like_symbol(name)) return 0;
  if (field.type == FieldType::kText) return 1;
  if (name == "strike" || name == "strike price") return 0;
  if (field.type == FieldType::kInt) return 2;
  return std::nullopt;
}

/// A column that the header leaves unnamed, and that is empty or numbers the rows.
bool is_filler(const Candidate& candidate, const importer::Source& source) {
  const bool is_row_number = candidate.column == 0 && candidate.field.type == FieldType::kInt;
  return source.has_header && source.columns[candidate.column].header.empty() &&
         (candidate.profile.is_empty() || is_row_number);
}

std::string guess_key(std::vector<Candidate>& candidates, const importer::Source& source, Notes& notes) {
  const Field* best = nullptr;
  for (Candidate& candidate : candidates) {
    const std::optional<int> rank = rank_as_key(candidate.field);
    if (rank && !is_filler(candidate, source) && (best == nullptr || rank < rank_as_key(*best)) &&
        candidate.uniqueness.holds())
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
    importer::refuse_two_way(profile.name(), *cell);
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

void add_placeholders(const Candidate& candidate, importer::ImportOptions& options, Notes& notes) {
  if (candidate.field.type == FieldType::kText) return;
  for (const std::string& mark : candidate.profile.placeholders()) {
    const bool can_be_named = candidate.field.name.find('=') == std::string::npos;
    options.no_value.push_back(fmt::format("{}={}", can_be_named ? candidate.field.name : "", mark));
    notes.push_back(
        fmt::format("Took {} in {} for no value", in_quotes(mark), in_quotes(candidate.field.name)));
  }
}

std::string name_of_key(const Outline& outline, const importer::ImportOptions& options) {
  std::vector<std::size_t> parts;
  for (const std::string& name : options.key_columns)
    parts.push_back(importer::column_called(outline.source, options, name));
  if (parts.size() == 1) return outline.names[parts.front()];
  std::string name = "key";
  while (
      std::ranges::any_of(outline.names, [&](const std::string& it) { return csv::same_header(it, name); }))
    name += '_';
  return name;
}

/// Leaves out the columns that the options ignore.
std::vector<Candidate> profile_columns(const importer::InputFile& file, Outline& outline,
                                       const importer::ImportOptions& options) {
  importer::Source& source = outline.source;
  for (std::size_t at = 0; at < source.columns.size(); ++at) source.columns[at].field = outline.names[at];
  importer::add_options(source, options);
  std::vector<Candidate> candidates;
  for (std::size_t at = 0; at < source.columns.size(); ++at) {
    if (!source.columns[at].field.empty())
      candidates.push_back({.column = at, .profile = {source, at, outline.names[at]}});
  }
  for_each_full_row(file, source, [&](const csv::TableRow& row) {
    for (Candidate& candidate : candidates) {
      try {
        candidate.profile.add(row);
      } catch (const InputError& error) {
        throw InputError(fmt::format("line {}: {}", row.line, error.what()));
      }
      if (options.key_columns.empty()) candidate.uniqueness.add(row.cells[candidate.column]);
    }
  });
  return candidates;
}

DraftedSchema draft_fields(const importer::InputFile& file, importer::ImportOptions options,
                           const PriceTerms& terms) {
  Outline outline = outline_of(file, options, options.key_columns);
  importer::Source& source = outline.source;
  DraftedSchema draft{.notes = outline.notes};
  std::vector<Candidate> candidates = profile_columns(file, outline, options);
  if (!options.decimal_mark)
    options.decimal_mark = find_decimal_mark(candidates, source.separator, draft.notes);
  source.decimal_mark = options.decimal_mark;
  for (Candidate& it : candidates) it.field = it.profile.field(options.decimal_mark, it.notes);
  const std::string key = options.key_columns.empty() ? guess_key(candidates, source, draft.notes)
                                                      : name_of_key(outline, options);
  draft.schema.fields.push_back({.name = key});
  for (const Candidate& candidate : candidates) {
    if (candidate.field.name == key || is_filler(candidate, source)) continue;
    draft.schema.fields.push_back(candidate.field);
    draft.notes.insert(draft.notes.end(), candidate.notes.begin(), candidate.notes.end());
    add_placeholders(candidate, options, draft.notes);
    if (candidate.field.type != FieldType::kText && candidate.profile.marks().proves_apostrophe())
      options.apostrophe_thousands = true;
  }
  check_fields(draft.schema.fields);
  const DraftedRules rules = draft_valuation(file, source, draft.schema, terms, draft.notes);
  draft.schema.valuation = rules.json;
  options.no_value.insert(options.no_value.end(), rules.no_value.begin(), rules.no_value.end());
  if (!source.has_header) options.column_names = outline.names;
  draft.schema.import = importer::options_to_json(options, outline.own_names());
  return draft;
}

}  // namespace

DraftedSchema draft_schema(const importer::InputFile& file, const importer::ImportOptions& options,
                           const PriceTerms& terms) {
  DraftedSchema draft;
  try {
    draft = draft_fields(file, options, terms);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file.name(), error.what()));
  }
  // What `create` would refuse is refused here.
  const importer::Source source =
      draft_source(file, draft.schema, {.overruled = options.overruled}, {}).source;
  const Notes read = importer::read_file(file, source, draft.schema, options.allowances()).notes;
  draft.notes.insert(draft.notes.end(), read.begin(), read.end());
  return draft;
}

}  // namespace kestrel::drafting
