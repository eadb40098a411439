// The names of a file's columns, and which of them a field or an option means.
#pragma once

#include "base/csv/header.h"
#include "tools/importer/import_options.h"

namespace kestrel::importer {

/// The COLUMN of an option's COLUMN=VALUE, or nothing if it holds for all.
std::string_view column_of_entry(std::string_view entry);

/// Without regard to case, spaces, dashes and underscores.
bool is_same_name(std::string_view one, std::string_view other);
/// How many of the names the row has, decorated or not.
std::size_t count_known(const csv::StoredRow& row, const std::vector<std::string>& names);
/// Whether the options let this cell stand for no value in some column.
bool is_mark(const ImportOptions& options, std::string_view cell);

class TableColumns {
 public:
  [[nodiscard]] bool has_header() const { return !header_.empty(); }
  /// As the file has it.
  [[nodiscard]] const std::vector<std::string>& header() const { return header_; }
  /// A repeated name is numbered, as in Bid_2, and a missing one is column_1 or the like.
  [[nodiscard]] const std::vector<std::string>& columns() const { return columns_; }
  /// The same, but the header as it is written if the options give other names in its place.
  [[nodiscard]] const std::vector<std::string>& own_names() const {
    return has_header() && !given_.empty() ? header_ : columns_;
  }
  /// The column that is the key, or likely to be.
  [[nodiscard]] std::optional<std::size_t> key() const { return key_; }
  /// By exact name, or else without regard to case, spaces, dashes, underscores and decoration. The case of a
  /// unit counts.
  [[nodiscard]] std::optional<std::size_t> find_column(std::string_view name) const;
  /// Throws InputError, which lists the columns.
  [[nodiscard]] std::size_t column(std::string_view name) const;
  /// The entries of an option's list that hold for this column.
  [[nodiscard]] std::vector<std::string> entries_for(std::size_t column,
                                                     const std::vector<std::string>& list) const;
  /// The same, but those that name the column outrank those for all.
  [[nodiscard]] std::vector<std::string> closest_entries(std::size_t column,
                                                         const std::vector<std::string>& list) const;
  [[nodiscard]] bool ignores(std::size_t column) const { return ignored_[column]; }
  /// The header leaves this column's name empty.
  [[nodiscard]] bool is_unnamed(std::size_t column) const;
  /// The header gives this column's name to another as well.
  [[nodiscard]] bool is_repeated(std::size_t column) const;
  /// It has a cell for each column, and no filled one beyond them.
  [[nodiscard]] bool has_width(const csv::TableRow& row) const;

 protected:
  /// Either row may be null, and `key_name` empty. Returns notes. Throws InputError.
  std::vector<std::string> name_columns(const csv::StoredRow* header, const csv::StoredRow* first_row,
                                        const ImportOptions& options, std::string_view key_name);

 private:
  /// Returns the names that were numbered.
  std::vector<std::string> make_names_distinct();

  std::vector<std::string> header_;
  std::vector<std::string> given_;  ///< By the options.
  std::vector<std::string> columns_;
  std::vector<bool> ignored_;
  std::optional<std::size_t> key_;
};

}  // namespace kestrel::importer
