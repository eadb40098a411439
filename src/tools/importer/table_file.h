// A file's columns and its rows of data, among titles, remarks and footers.
#pragma once

#include <deque>

#include "base/csv/header.h"
#include "tools/importer/import_options.h"
#include "tools/importer/passed_over.h"
#include "tools/importer/remarks.h"

namespace kestrel::importer {

/// The COLUMN of an option's COLUMN=VALUE, or nothing if it holds for all.
std::string_view column_of_entry(std::string_view entry);

class TableFile {
 public:
  /// The header is the early row with most of `known_names`, or else the first full one. A repeated name is
  /// numbered, as in Bid_2, and a missing one is column_1 or the like. Throws InputError.
  TableFile(csv::TextSource source, ImportOptions options, const std::vector<std::string>& known_names);

  [[nodiscard]] const ImportOptions& options() const { return options_; }
  [[nodiscard]] char separator() const { return reader_.separator(); }
  [[nodiscard]] bool has_header() const { return !header_.empty(); }
  [[nodiscard]] const std::vector<std::string>& columns() const { return columns_; }
  /// The same, but the header as it is written if the options give other names in its place.
  [[nodiscard]] const std::vector<std::string>& own_names() const {
    return has_header() && !options_.column_names.empty() ? header_ : columns_;
  }
  /// False if the options name columns that the file's first rows do not have.
  [[nodiscard]] bool fits_columns() const;
  /// By exact name, or else without regard to case, spaces, dashes, underscores and decoration. The case of a
  /// unit counts.
  [[nodiscard]] std::optional<std::size_t> find_column(std::string_view name) const;
  /// Throws InputError, which lists the columns.
  [[nodiscard]] std::size_t column(std::string_view name) const;
  /// The entries of an option's list that hold for this column.
  [[nodiscard]] std::vector<std::string> entries_for(std::size_t column,
                                                     const std::vector<std::string>& list) const;
  [[nodiscard]] bool ignores(std::size_t column) const { return ignored_[column]; }
  /// The header leaves this column's name empty.
  [[nodiscard]] bool is_unnamed(std::size_t column) const;
  /// The header gives this column's name to another as well.
  [[nodiscard]] bool is_repeated(std::size_t column) const;
  /// Text is to lose the spaces at its ends: the options say so, or the header is padded too.
  [[nodiscard]] bool padded() const { return padded_; }
  /// What has been passed over so far.
  [[nodiscard]] const std::vector<std::string>& notes() const { return notes_; }
  [[nodiscard]] const PassedOver& passed_over() const { return passed_over_; }

  /// Null at the end. The row is good until the next call. Throws InputError.
  const csv::TableRow* next();
  /// Throws InputError if the row last given may be no record, lacks a cell for a column, or has more.
  void check_row(const csv::TableRow& row) const;

 private:
  void hold(std::size_t rows);
  [[nodiscard]] csv::TableStart find_start(const std::vector<std::string>& known_names) const;
  void take_header(const csv::StoredRow& header);
  void pass_units();
  void name_columns();
  void note(std::string text);
  void pass_headings(const std::vector<csv::StoredRow>& headings);
  const csv::TableRow* next_record();
  const csv::TableRow* next_before_footer();
  void check_footer();
  [[nodiscard]] bool has_width(const csv::TableRow& row) const;
  const csv::StoredRow* look_ahead(const csv::TableRow*& row);
  [[nodiscard]] bool is_listed_key(const csv::TableRow& row) const;
  bool is_title(const csv::TableRow& row);
  [[nodiscard]] bool has_records_shape(const csv::TableRow& row) const;
  [[nodiscard]] std::size_t count_names(const csv::StoredRow& row) const;
  csv::RowKind classify(csv::TableBody& body, const csv::TableRow& row) const;
  [[nodiscard]] bool hides_rows(const csv::TableRow& row) const;
  void pass_other_table(const csv::StoredRow& header);
  void doubt_passing(const csv::TableRow& row, std::string_view place) const;
  bool starts_other_table(const csv::StoredRow& below_title);
  bool ends_table(const csv::TableRow& header, bool titled);

  ImportOptions options_;
  csv::RowReader reader_;
  bool padded_;
  std::vector<std::string> header_;  ///< As the file has it.
  std::vector<std::string> columns_;
  std::vector<bool> ignored_;
  std::optional<std::size_t> key_;  ///< The column that is the key, or likely to be.
  bool has_bare_titles_ = false;    ///< A title has been seen that had no separators after it.
  std::vector<std::string> notes_;
  csv::TableBody body_{{}};
  csv::TableBody body_ahead_{{}};  ///< As it will be after the first rows.
  RemarkFinder remarks_;
  PassedOver passed_over_;
  std::size_t widest_ = 0;  ///< The most cells that a record has had, up to its last filled one.
  std::deque<csv::StoredRow> held_;
  csv::StoredRow given_;
  csv::TableRow view_;
  std::string_view doubt_;  ///< About the row last given.
};

}  // namespace kestrel::importer
