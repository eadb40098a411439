// What the lines of a file that were not taken for records say about those that were.
#pragma once

#include <unordered_map>

#include "base/csv/row_reader.h"

namespace kestrel::importer {

class PassedOver {
 public:
  /// `key_joiner` is empty unless a key is made of several cells.
  explicit PassedOver(std::string key_joiner = "") : key_joiner_(std::move(key_joiner)) {}

  /// These take the file's rows in order.
  void add_record();
  void add_heading(const csv::TableRow& row);  ///< Above the first record.
  void add_remark(const csv::TableRow& row);   ///< A title, a total or a trailer.
  void add_footer(const csv::TableRow& row);   ///< The options say that it is no record.
  void add_other_table(const csv::TableRow& row);

  /// For the whole file: why it is not all there, with the line that shows it.
  [[nodiscard]] std::optional<std::string> sign_of_a_cut() const;
  /// A line that has this key, or all of its parts.
  [[nodiscard]] std::optional<std::uint64_t> line_with(std::string_view key) const;
  /// The first words of the first label or remark below the last record, which is a total only if
  /// nothing else follows. Empty if there is none.
  [[nodiscard]] const std::string& trailer() const { return trailer_; }
  /// The first line below the last record that is no usual trailer or total.
  [[nodiscard]] std::optional<std::uint64_t> strange_ending() const { return strange_ending_; }

 private:
  struct Count {
    std::uint64_t line = 0;
    std::vector<std::uint64_t> numbers;  ///< Any of them may be the count.
    bool counts_lines = false;
    std::uint64_t records_above = 0;
  };

  void add_cells(const csv::TableRow& row);
  /// Returns whether the line states a count.
  bool read_count(const csv::TableRow& row);
  void read_ending(const csv::TableRow& row, bool is_expected);

  std::string key_joiner_;
  std::unordered_map<std::size_t, std::uint64_t> lines_;  ///< By the hash of a cell or a word.
  std::uint64_t records_ = 0;
  std::vector<Count> counts_;
  std::optional<std::string> failure_;
  std::optional<std::string> missing_pages_;
  std::string trailer_;
  std::optional<std::uint64_t> strange_ending_;
};

}  // namespace kestrel::importer
