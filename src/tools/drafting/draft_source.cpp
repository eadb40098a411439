#include "tools/drafting/draft_source.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/csv/column_name.h"
#include "base/record/drop_mark.h"
#include "base/record/text.h"
#include "tools/drafting/column_habits.h"
#include "tools/drafting/draft_valuation.h"
#include "tools/drafting/key_shape.h"
#include "tools/importer/exports.h"
#include "tools/importer/row_lots.h"
#include "tools/importer/saved_options.h"
#include "tools/importer/source_options.h"
#include "tools/importer/source_reader.h"
#include "tools/importer/source_table.h"

namespace kestrel::drafting {
namespace {

using importer::ImportOptions;
using importer::SavedOptions;
using importer::Source;
using importer::SourceColumn;

/// Among fewer, one or two true changes would be refused as too large a share.
constexpr std::size_t kValuesThatShowAShare = 20;

/// The options that would give this source's layout again.
SavedOptions layout_of(const Source& source) {
  SavedOptions layout{.options = {.encoding = source.encoding}};
  for (const SourceColumn& column : source.columns) layout.header.push_back(column.header);
  if (std::string_view(",;\t|").find(source.separator) == std::string::npos)
    layout.options.separator = source.separator;
  if (!source.has_header) layout.header = layout.options.column_names = source.labels();
  return layout;
}

bool is_full(const csv::TableRow& row, const Source& source) {
  const std::size_t width = source.columns.size();
  return !row.misquoted && row.cells.size() >= width &&
         std::ranges::none_of(std::span(row.cells).subspan(width), csv::is_filled);
}

class SourceDrafter {
 public:
  SourceDrafter(const importer::InputFile& file, const Schema& schema, const ImportOptions& given,
                const Source* earlier)
      : file_(file), schema_(schema), given_(given), earlier_(earlier), options_(given) {
    if (!given.alone) saved_ = earlier != nullptr ? layout_of(*earlier) : importer::saved_in(schema);
  }

  DraftedSource run(const SourceTerms& terms) {
    const bool has_saved_layout = find_outline();
    Source& source = outline_.source;
    name_fields();
    if (earlier_ != nullptr) keep_earlier();
    importer::add_remembered_meanings(source, saved_.options);
    ImportOptions spelling = options_;
    std::tie(spelling.no_value, spelling.date_formats) = std::tie(given_.no_value, given_.date_formats);
    spelling.ignored_columns = given_.ignored_columns;
    const std::vector<std::size_t> ignored = ignored_columns();
    choose_key();
    importer::add_options(source, spelling);
    for (SourceColumn& column : source.columns) {
      if (column.field == schema_.fields[kKeyField].name) column.field.clear();
    }
    if (earlier_ != nullptr && given_.column_names.empty()) check_fields_kept(!strays(ignored).empty());
    study_rows();
    terms.add_to(source);
    importer::check_source(source, schema_);
    const std::string import = importer::options_to_json(
        importer::merged(given_, saved_.options),
        has_saved_layout || saved_.header.empty() ? outline_.own_names() : saved_.header);
    return {source, strays(ignored), import, std::move(outline_.notes)};
  }

 private:
  /// A saved layout holds only for a file with the header that it was saved for. Returns whether it does.
  bool find_outline() {
    std::vector<std::string> known =
        given_.key_columns.empty() ? saved_.options.key_columns : given_.key_columns;
    if (earlier_ != nullptr && known.empty()) known = earlier_->key.columns;
    for (const Field& field : schema_.fields) known.push_back(field.name);
    known.insert(known.end(), saved_.header.begin(), saved_.header.end());
    try {
      options_ = importer::merged(given_, saved_.options);
      outline_ = outline_of(file_, options_, known, earlier_);
      const bool is_same = std::ranges::equal(outline_.own_names(), saved_.header, csv::same_header) ||
                           outline_.source.labels() == saved_.header;
      const bool is_own = earlier_ != nullptr && earlier_->has_header;
      if (is_same || is_own || saved_.header.empty()) return true;
    } catch (const InputError&) {
      if (saved_.header.empty()) throw;
    }
    options_ = given_;
    outline_ = outline_of(file_, options_, known, earlier_);
    return false;
  }

  /// The key's column has the key's field until the options, which may call it so, have been added.
  void name_fields() {
    std::vector<SourceColumn>& columns = outline_.source.columns;
    for (const bool exactly : {true, false}) {
      for (std::size_t at = 0; at < columns.size(); ++at) {
        const std::string& name = outline_.names[at];
        const std::optional<FieldIndex> field =
            exactly ? schema_.find(name) : importer::field_called(schema_, name);
        if (field && columns[at].field.empty()) give_field(columns[at], schema_.fields[*field].name);
      }
    }
  }

  void give_field(SourceColumn& column, const std::string& field) {
    if (std::ranges::count(outline_.source.columns, field, &SourceColumn::field) == 0) column.field = field;
  }

  void keep_earlier() {
    Source kept = *earlier_;
    Source& source = outline_.source;
    const std::vector<std::string> labels = source.labels();
    const std::vector<std::string> earlier_labels = kept.labels();
    const bool are_named = !given_.column_names.empty();
    for (std::size_t at = 0; at < labels.size(); ++at) {
      auto same = std::ranges::find_if(earlier_labels,
                                       [&](const auto& it) { return csv::same_header(it, labels[at]); });
      // A column that is given its field keeps what was declared for that field, whatever its header is now.
      const auto filler = std::ranges::find(kept.columns, source.columns[at].field, &SourceColumn::field);
      if (are_named && filler != kept.columns.end() && !filler->field.empty())
        same = earlier_labels.begin() + (filler - kept.columns.begin());
      if (same == earlier_labels.end()) continue;
      SourceColumn column = kept.columns[static_cast<std::size_t>(same - earlier_labels.begin())];
      column.header = source.columns[at].header;
      if (are_named) column.field = source.columns[at].field;
      column.steady = column.steady && !column.field.empty();
      for (SourceColumn& other : source.columns) {
        if (other.field == column.field) other.field.clear();
      }
      source.columns[at] = std::move(column);
      kept_columns_.push_back(at);
    }
    std::erase_if(source.between,
                  [&](const std::string& line) { return std::ranges::count(kept.between, line) > 0; });
    kept.between.insert(kept.between.end(), source.between.begin(), source.between.end());
    // Another program may have saved it, with the other mark.
    if (kept.separator != source.separator) kept.decimal_mark.reset();
    kept.trim = kept.trim || source.trim;
    std::tie(kept.separator, kept.has_header, kept.above, kept.below, kept.columns) =
        std::tie(source.separator, source.has_header, source.above, source.below, source.columns);
    source = std::move(kept);
  }

  /// Nothing shows which column is a renamed one, or which of several with one name has moved.
  void check_fields_kept(bool has_strays) {
    const std::vector<SourceColumn>& columns = outline_.source.columns;
    const bool is_nameless = !outline_.source.has_header;
    const auto is_same = [&](const SourceColumn& one, const SourceColumn& other) {
      return is_nameless || csv::same_header(one.header, other.header);
    };
    if (std::ranges::equal(columns, earlier_->columns, is_same)) return;
    for (const SourceColumn& old : earlier_->columns) {
      const auto is_alike = std::bind_front(is_same, old);
      const auto pairs =
          std::ranges::count_if(columns, is_alike) * std::ranges::count_if(earlier_->columns, is_alike);
      const bool is_lost =
          !old.field.empty() && std::ranges::count(columns, old.field, &SourceColumn::field) == 0;
      if (is_lost)
        outline_.notes.push_back(
            fmt::format("No column fills {} now, so its values will stay as they are", in_quotes(old.field)));
      if (old.field.empty() || (!(is_lost && has_strays) && pairs <= 1)) continue;
      throw InputError(fmt::format(
          "nothing shows which column now fills the field {}. Edit what `kestrel source show` prints, or "
          "name each column's field with --columns{}",
          in_quotes(old.field), is_lost ? ". If none does, give the new ones to --ignore-columns" : ""));
    }
  }

  [[nodiscard]] std::optional<std::size_t> place_of(const std::string& name) const {
    const auto found = std::ranges::find(outline_.names, name);
    if (found == outline_.names.end()) return outline_.source.find_column(name);
    return static_cast<std::size_t>(found - outline_.names.begin());
  }

  [[nodiscard]] std::vector<std::size_t> ignored_columns() const {
    std::vector<std::size_t> places = kept_columns_;
    for (const std::string& name : importer::merged(given_, saved_.options).ignored_columns) {
      if (const std::optional<std::size_t> place = place_of(name)) places.push_back(*place);
    }
    return places;
  }

  void choose_key() {
    Source& source = outline_.source;
    const auto is_there = [&](const std::string& name) { return place_of(name).has_value(); };
    std::vector<std::string> names = given_.key_columns;
    if (names.empty()) {
      names = earlier_ != nullptr ? earlier_->key.columns : saved_.options.key_columns;
      // One part of a key may have the key's name.
      if (names.size() > 1 && !std::ranges::all_of(names, is_there) && std::ranges::any_of(names, is_there))
        throw InputError(
            fmt::format("the feed's keys are made from {}, and the file lacks a part: give --key",
                        fmt::join(names, " and ")));
      if (names.empty() || !std::ranges::all_of(names, is_there)) names = {schema_.fields[kKeyField].name};
      if (!is_there(names.front()) && importer::has_exports_key(source)) names = {outline_.names.front()};
    }
    source.key.columns.clear();
    for (const std::string& name : names) {
      try {
        source.key.columns.push_back(source.labels()[is_there(name) ? *place_of(name) : source.column(name)]);
      } catch (const InputError& error) {
        throw InputError(fmt::format("{}. Name the key's columns with --key", error.what()));
      }
    }
    source.key.joiner = given_.key_joiner.value_or(saved_.options.key_joiner.value_or(source.key.joiner));
  }

  void study_rows() {
    Source& source = outline_.source;
    std::vector<ColumnHabits> habits;
    for (std::size_t at = 0; at < source.columns.size(); ++at) {
      const std::optional<FieldIndex> field = schema_.find(source.columns[at].field);
      habits.emplace_back(source, at, field ? &schema_.fields[*field] : nullptr, doubts_decimal_mark());
    }
    const importer::KeyJoiner keys(source);
    const RE2 earlier_pattern(source.key.pattern, RE2::Quiet);
    bool fits_earlier = !source.key.pattern.empty();
    KeyShape shape;
    std::vector<const csv::TableRow*> keyed;
    const auto study = [&](std::span<const csv::TableRow> rows) {
      keyed.clear();
      for (const csv::TableRow& row : rows) {
        const std::string key = is_full(row, source) ? keys.joined(row) : "";
        if (key.empty()) continue;
        shape.add(key);
        fits_earlier = fits_earlier && RE2::FullMatch(key, earlier_pattern);
        keyed.push_back(&row);
      }
      share_out(importer::on_all_cores(), keyed.size(), habits.size(), [&](std::size_t column) {
        for (const csv::TableRow* row : keyed) habits[column].add(*row);
      });
      return true;
    };
    importer::SourceTable table(file_, source, source.separator);
    importer::read_in_lots([&] { return table.next(); }, study);
    if (!fits_earlier) source.key.pattern = shape.pattern();
    for (std::size_t at = 0; at < habits.size(); ++at) habits[at].declare(source.columns[at], outline_.notes);
    check_decimal_mark(habits);
    choose_steady(habits);
  }

  /// A running feed's schema may be given an export that was cut down, whatever mark its provider uses.
  [[nodiscard]] bool doubts_decimal_mark() const {
    const Source& source = outline_.source;
    if (source.separator != ',') return !source.decimal_mark;
    return source.decimal_mark == ',' && !given_.decimal_mark && earlier_ == nullptr && drop_mark_of(schema_);
  }

  void check_decimal_mark(const std::vector<ColumnHabits>& habits) const {
    const char separator = outline_.source.separator;
    if (std::ranges::any_of(habits, [&](const ColumnHabits& it) {
          return it.marks().settles_point(separator) ||
                 (outline_.source.decimal_mark && it.marks().proves_comma());
        }))
      return;
    for (std::size_t at = 0; at < habits.size(); ++at) {
      const NumberMarks& marks = habits[at].marks();
      if (marks.two_way_cell() && !marks.proves_point())
        importer::refuse_two_way(outline_.names[at], *marks.two_way_cell());
    }
  }

  /// Where no header tells columns apart, only their values can.
  void choose_steady(const std::vector<ColumnHabits>& habits) {
    Source& source = outline_.source;
    std::vector<std::string> steady;
    for (std::size_t at = 0; at < habits.size(); ++at) {
      SourceColumn& column = source.columns[at];
      const bool is_nameless =
          !source.has_header || std::ranges::count(source.columns, column.header, &SourceColumn::header) > 1;
      const bool is_ruled = habits[at].filled() > 0 && describes_instruments(schema_, column.field);
      const bool is_named = (is_ruled || habits[at].is_named_steady()) &&
                            (is_nameless || habits[at].filled() >= kValuesThatShowAShare);
      if (std::ranges::count(kept_columns_, at) == 0)
        column.steady = is_named || (is_nameless && habits[at].looks_steady());
      if (column.steady) steady.push_back(in_quotes(column.field));
    }
    const std::string columns =
        steady.empty() ? "" : fmt::format(", and {} to seldom change", fmt::join(steady, ", "));
    outline_.notes.push_back(
        fmt::format("Expecting the keys of later files to fit {}{}", source.key.pattern, columns));
    if (source.lacks_steady_column())
      outline_.notes.emplace_back(
          "Found no steady column to show it if two columns change places, so a load that changes many "
          "values "
          "is refused. Mark a column as steady in the source, or say nothing_steady = true");
  }

  [[nodiscard]] std::vector<std::string> strays(std::vector<std::size_t> taken) const {
    const Source& source = outline_.source;
    for (const std::string& label : source.key.columns) taken.push_back(source.column(label));
    if (importer::ends_like_export(source)) taken.push_back(source.columns.size() - 1);
    if (source.deletes) taken.push_back(source.column(source.deletes->column));
    std::vector<std::string> names;
    for (std::size_t at = 0; at < source.columns.size(); ++at) {
      const SourceColumn& column = source.columns[at];
      const bool is_unnamed = source.has_header && column.header.empty();
      if (column.field.empty() && !is_unnamed && std::ranges::count(taken, at) == 0)
        names.push_back(in_quotes(outline_.names[at]));
    }
    return names;
  }

  const importer::InputFile& file_;
  const Schema& schema_;
  const ImportOptions& given_;
  const Source* earlier_;
  SavedOptions saved_;
  ImportOptions options_;  ///< With the saved layout, if it holds.
  Outline outline_;
  std::vector<std::size_t> kept_columns_;  ///< Those that the earlier source has too.
};

/// No option that is remembered of a provider's files applies, but the schema keeps them all.
DraftedSource draft_for_export(const importer::InputFile& file, const Schema& schema, ImportOptions options,
                               const SourceTerms& terms, const Source* earlier) {
  const bool keeps_options = !std::exchange(options.alone, true);
  options.header_line = 1;
  options.footer_rows = 0;
  DraftedSource draft = SourceDrafter(file, schema, options, earlier).run(terms);
  importer::admit_any_value(draft.source, schema);
  if (keeps_options) draft.import = schema.import;
  return draft;
}

}  // namespace

void SourceTerms::add_to(Source& source) const {
  if (!name.empty()) source.name = name;
  source.role = role.value_or(source.role);
  if (!foreign_prefixes.empty()) source.foreign_prefixes = foreign_prefixes;
  if (!expires.empty()) source.expires = source.labels()[source.column(expires)];
  if (deletes) source.deletes = {source.labels()[source.column(deletes->column)], deletes->cell};
}

DraftedSource draft_source(const importer::InputFile& file, const Schema& schema,
                           const ImportOptions& options, const SourceTerms& terms, const Source* earlier) {
  try {
    const bool is_export = importer::is_export(file, schema);
    SourceTerms kept = terms;
    // An export and a provider's file have no spellings in common.
    if (earlier != nullptr && is_export != importer::is_source_of_export(*earlier) &&
        importer::layout_difference(file, *earlier)) {
      if (kept.foreign_prefixes.empty()) kept.foreign_prefixes = earlier->foreign_prefixes;
      earlier = nullptr;
    }
    return is_export ? draft_for_export(file, schema, options, kept, earlier)
                     : SourceDrafter(file, schema, options, earlier).run(kept);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file.name(), error.what()));
  }
}

void for_each_full_row(const importer::InputFile& file, const Source& source,
                       const std::function<void(const csv::TableRow&)>& visit) {
  importer::SourceTable table(file, source, source.separator);
  while (const csv::TableRow* row = table.next()) {
    if (is_full(*row, source)) visit(*row);
  }
}

}  // namespace kestrel::drafting
