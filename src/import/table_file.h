// Finds a file's header and its rows of data, among titles and footers.
#pragma once

#include <deque>

#include "import/import_options.h"
#include "table/row_reader.h"

namespace kestrel {

class TableFile {
 public:
  /// The header is the early row with most of `known_names`, or else the first full one. Throws InputError.
  TableFile(const std::filesystem::path& file, const ImportOptions& options,
            const std::vector<std::string>& known_names);

  [[nodiscard]] const std::vector<std::string>& columns() const { return columns_; }
  /// By exact name, or else without regard to case, spaces, dashes and underscores.
  [[nodiscard]] std::optional<std::size_t> find_column(std::string_view name) const;
  /// Throws InputError, which lists the columns.
  [[nodiscard]] std::size_t column(std::string_view name) const;
  /// The entries of an option's list that hold for this column.
  [[nodiscard]] std::vector<std::string> entries_for(std::size_t column,
                                                     const std::vector<std::string>& list) const;
  /// Unnamed, or named in the options.
  [[nodiscard]] bool ignores(std::size_t column) const { return ignored_[column]; }
  /// Text is to lose the spaces at its ends: the options say so, or the header is padded too.
  [[nodiscard]] bool padded() const { return padded_; }
  /// What has been passed over so far.
  [[nodiscard]] const std::vector<std::string>& notes() const { return notes_; }

  /// Null at the end. The row is good until the next call.
  const TableRow* next();
  /// Throws InputError unless the row has a cell for each column, and nothing beyond.
  void check_shape(const TableRow& row) const;

 private:
  struct HeldRow {
    std::uint64_t line = 0;
    std::vector<std::string> cells;
    bool misquoted = false;
  };

  void hold(std::size_t rows);
  void take_header(const std::vector<std::string>& known_names);
  void check_columns() const;
  const TableRow* next_before_footer();

  RowReader reader_;
  std::size_t footer_rows_;
  bool padded_;
  std::vector<std::string> columns_;
  std::vector<bool> ignored_;
  std::vector<std::string> notes_;
  std::deque<HeldRow> held_;
  HeldRow given_;
  TableRow view_;
};

}  // namespace kestrel
