// What the lines of a file that were not taken for records say about those that were.
#pragma once

#include <map>
#include <unordered_map>

#include "base/csv/row_reader.h"
#include "base/record/value.h"
#include "tools/importer/surroundings.h"

namespace kestrel::importer {

/// What a web server or a program writes in place of the rest of a file.
bool reports_failure(const csv::TableRow& row);

class PassedOver {
 public:
  /// `key_joiner` is empty unless a key is made of several cells.
  explicit PassedOver(std::string key_joiner = "") : key_joiner_(std::move(key_joiner)) {}

  /// These take the file's rows in order.
  void add_record();
  void add_heading(const csv::TableRow& row);  ///< Above the first record.
  void add_units(const csv::TableRow& row);    ///< The header's second line, whose units are its columns'.
  void add_remark(const csv::TableRow& row);   ///< A title of a section, a sentence, a total or a trailer.
  void add_footer(const csv::TableRow& row);   ///< The options say that it is no record.
  void add_other_table(const csv::TableRow& row, bool is_header = false);
  /// For any other line that may be a record.
  void add_cells(const csv::TableRow& row);
  void add_values(const Schema& schema, const Row& values) { surroundings_.add_values(schema, values); }

  void add_ignored(std::size_t column, std::string_view cell) { surroundings_.add_ignored(column, cell); }
  /// The last line has no line break.
  void end_open() { surroundings_.end_open(); }

  [[nodiscard]] std::uint64_t records() const { return records_; }
  /// The units that titles and remarks give the file's numbers, each with its line.
  [[nodiscard]] const std::map<std::string, std::uint64_t>& units() const { return units_; }
  [[nodiscard]] const Surroundings& surroundings() const { return surroundings_; }

  /// For the whole file: why it is not all there, with the line that shows it.
  [[nodiscard]] std::optional<std::string> sign_of_a_cut() const;
  /// A line that has this key, or all of its parts.
  [[nodiscard]] std::optional<std::uint64_t> line_with(std::string_view key) const;

 private:
  struct Count {
    std::uint64_t line = 0;
    std::vector<std::uint64_t> numbers;  ///< Any of them may be the count.
    bool counts_lines = false;
    std::uint64_t records_above = 0;
  };

  void read_units(const csv::TableRow& row);
  void read_line(const csv::TableRow& row, bool is_heading);
  void read_count(const csv::TableRow& row);
  /// For a line below the header.
  void read_ending(const csv::TableRow& row);

  std::string key_joiner_;
  std::unordered_map<std::size_t, std::uint64_t> lines_;  ///< By the hash of a cell or a word.
  std::uint64_t records_ = 0;
  std::vector<Count> counts_;
  std::optional<std::string> failure_;
  std::optional<std::string> missing_pages_;
  std::map<std::string, std::uint64_t> units_;
  Surroundings surroundings_;
};

}  // namespace kestrel::importer
