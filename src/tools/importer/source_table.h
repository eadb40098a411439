// Walks a file's rows, and holds every line that is no record against the source.
#pragma once

#include <deque>
#include <set>

#include "base/csv/line_pattern.h"
#include "base/csv/row_reader.h"
#include "tools/importer/input_file.h"
#include "tools/importer/source.h"

namespace kestrel::importer {

/// The file is readable, and is not laid out as its source says.
class Misfit : public InputError {
 public:
  using InputError::InputError;
};

/// Every call throws Misfit for a difference, and InputError for a file that cannot be read.
class SourceTable {
 public:
  /// Reads up to the first record. Without a `separator`, it takes the one under which the file's start fits.
  /// `source` must outlive it.
  SourceTable(const InputFile& file, const Source& source, std::optional<char> separator);
  SourceTable(const SourceTable&) = delete;
  SourceTable& operator=(const SourceTable&) = delete;

  /// The next row that must be a record, good until the following call. Null after the last.
  const csv::TableRow* next();
  /// Checks the lines below the table and every count. Call it once `next` has given null.
  void finish() const;

  [[nodiscard]] char separator() const { return rows_->separator(); }
  /// With any empty cells at its end. With no header, the count of the columns.
  [[nodiscard]] std::size_t header_width() const { return std::max(header_width_, source_.columns.size()); }
  /// The header has a space after each separator, so the rows have one too.
  [[nodiscard]] bool is_padded() const { return is_padded_; }
  /// After the last row: whether the file ends with it, and without a line break.
  [[nodiscard]] bool ends_within_row() const { return source_.below.empty() && has_unended_text_; }
  /// Those so far that matched `between`.
  [[nodiscard]] const auto& lines_between() const { return lines_between_; }
  /// After the last row: the lines above and below the table.
  [[nodiscard]] std::vector<csv::StoredRow> rows_around() const;

 private:
  void open(const InputFile& file, char separator);
  void check_header(const csv::TableRow* row);
  [[nodiscard]] bool is_between(const csv::TableRow& row);
  const csv::TableRow* next_above_footer();

  const Source& source_;
  std::vector<csv::LinePattern> between_;
  std::set<std::string, std::less<>> lines_between_;
  std::unique_ptr<csv::RowReader> rows_;
  std::size_t fitted_ = 0;  ///< How many lines and headers fit under the separator that was last tried.
  std::size_t header_width_ = 0;
  bool is_padded_ = false;
  bool has_unended_text_ = false;
  std::vector<csv::StoredRow> above_;
  std::deque<csv::StoredRow> ahead_;  ///< Read and not yet given. At the end, the lines below the table.
  csv::StoredRow given_;
  csv::TableRow given_view_;
  std::uint64_t records_ = 0;
};

}  // namespace kestrel::importer
