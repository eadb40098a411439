// A file's rows of data, among titles, remarks and footers.
#pragma once

#include <deque>

#include "base/csv/header.h"
#include "tools/importer/import_options.h"
#include "tools/importer/passed_over.h"
#include "tools/importer/remarks.h"
#include "tools/importer/row_damage.h"
#include "tools/importer/table_columns.h"

namespace kestrel::importer {

class TableFile : public TableColumns {
 public:
  /// The header is the early row with most of `known_names`, or else the first full one. Throws InputError.
  TableFile(csv::TextSource source, ImportOptions options, const std::vector<std::string>& known_names);

  [[nodiscard]] const ImportOptions& options() const { return options_; }
  [[nodiscard]] char separator() const { return reader_.separator(); }
  /// False if the options name columns that the file's first rows do not have.
  [[nodiscard]] bool fits_columns() const;
  /// Text is to lose the spaces at its ends: the options say so, or the header is padded too.
  [[nodiscard]] bool padded() const { return padded_; }
  [[nodiscard]] std::uint64_t header_line() const { return header_line_; }
  /// The header's second line. It has no cells if there is none.
  [[nodiscard]] const csv::StoredRow& units() const { return units_; }
  /// What has been passed over so far.
  [[nodiscard]] const std::vector<std::string>& notes() const { return notes_; }
  [[nodiscard]] const PassedOver& passed_over() const { return passed_over_; }

  /// Null at the end. The row is good until the next call. Throws InputError.
  const csv::TableRow* next();
  /// Takes what the row last given was read as, since it may bear out a total.
  void add_values(const Schema& schema, const Row& values) { passed_over_.add_values(schema, values); }
  /// Throws InputError if the row last given may be no record, lacks a cell for a column, or has more.
  void check_row(const csv::TableRow& row);
  /// After the last row. Throws InputError if the file may be cut short, or its records differ in width.
  void check_end();
  /// Its records have empty cells beyond the columns.
  [[nodiscard]] bool has_spare_cells() const;
  [[nodiscard]] const RowEnds& row_ends() const { return row_ends_; }

 private:
  /// The good records with one number of cells.
  struct Width {
    std::uint64_t first_line = 0;
    bool may_be_split = false;
    bool lacks_last = false;  ///< One leaves the last column empty.
  };

  void hold(std::size_t rows);
  void take_header(const csv::StoredRow& header);
  void pass_units();
  void note(std::string text);
  void pass_headings(std::span<const csv::StoredRow> headings);
  const csv::TableRow* next_record();
  const csv::TableRow* next_before_footer();
  void check_footer();
  const csv::StoredRow* look_ahead(const csv::TableRow*& row);
  [[nodiscard]] bool is_listed_key(const csv::TableRow& row) const;
  RowSense judge(const csv::TableRow& row);
  bool is_title(const csv::TableRow& row);
  [[nodiscard]] bool has_records_shape(const csv::TableRow& row) const;
  [[nodiscard]] std::size_t count_names(const csv::StoredRow& row) const;
  csv::RowKind classify(csv::TableBody& body, const csv::TableRow& row) const;
  void pass_other_table(const csv::StoredRow& header);
  void doubt_passing(const csv::TableRow& row, std::string_view place) const;
  void check_separator() const;
  bool starts_other_table(const csv::StoredRow& below_title);
  bool ends_table(const csv::TableRow& header, bool titled);

  ImportOptions options_;
  std::shared_ptr<bool> ends_open_ = std::make_shared<bool>();  ///< The text so far lacks a last line break.
  csv::RowReader reader_;
  bool padded_;
  std::uint64_t header_line_ = 1;
  csv::StoredRow units_;
  bool has_bare_titles_ = false;  ///< A title has been seen that had no separators after it.
  std::vector<std::string> notes_;
  csv::TableBody body_{{}};
  csv::TableBody body_ahead_{{}};  ///< As it will be after the first rows.
  RemarkFinder remarks_;
  PassedOver passed_over_;
  RowEnds row_ends_;
  std::size_t most_cells_ = 0;           ///< That a record may have, with the empty ones at its end.
  std::size_t widest_ = 0;               ///< The most cells that a record has had, up to its last filled one.
  std::map<std::size_t, Width> widths_;  ///< By the number of cells.
  std::deque<csv::StoredRow> held_;
  csv::StoredRow given_;
  csv::TableRow view_;
  /// The line of a header that may give the rows from there on other columns.
  std::optional<std::uint64_t> other_header_;
  std::string_view doubt_;  ///< About the row last given.
};

}  // namespace kestrel::importer
