// What the lines of a file that were not taken for records say about those that were.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "base/csv/row_reader.h"
#include "base/record/value.h"
#include "tools/importer/loose_figures.h"

namespace kestrel::importer {

class PassedOver {
 public:
  /// `key_joiner` is empty unless a key is made of several cells.
  explicit PassedOver(std::string key_joiner = "") : key_joiner_(std::move(key_joiner)) {}

  /// These take the file's rows in order.
  void add_record();
  void add_heading(const csv::TableRow& row);  ///< Above the first record.
  void add_title(const csv::TableRow& row);    ///< Of a section.
  void add_remark(const csv::TableRow& row);   ///< A sentence, a total or a trailer.
  void add_footer(const csv::TableRow& row);   ///< The options say that it is no record.
  void add_other_table(const csv::TableRow& row);
  /// For any other line that may be a record.
  void add_cells(const csv::TableRow& row);
  void add_values(const Schema& schema, const Row& values) { figures_.add_values(schema, values); }

  [[nodiscard]] std::uint64_t records() const { return records_; }
  /// The units that titles and remarks give the file's numbers, each with its line.
  [[nodiscard]] const std::map<std::string, std::uint64_t>& units() const { return units_; }
  /// For the whole file: a line with a number that would be its count if records were missing. Only a total
  /// counts more than `most`.
  [[nodiscard]] std::optional<std::uint64_t> line_counting_more(std::uint64_t most) const {
    return figures_.line_between(records_, most);
  }

  /// For the whole file: why it is not all there, with the line that shows it.
  [[nodiscard]] std::optional<std::string> sign_of_a_cut() const;
  /// A line that has this key, or all of its parts.
  [[nodiscard]] std::optional<std::uint64_t> line_with(std::string_view key) const;
  /// The first words of the first label or remark below the last record, which is a total only if
  /// nothing else follows. Empty if there is none.
  /// Those of the remarks above the last record that are not understood come after it.
  [[nodiscard]] std::string trailer() const;
  /// The first of those remarks.
  [[nodiscard]] std::optional<std::uint64_t> strange_remark() const { return strange_remark_; }
  /// The first line below the last record that is no usual trailer or total.
  [[nodiscard]] std::optional<std::uint64_t> strange_ending() const { return strange_ending_; }

 private:
  struct Count {
    std::uint64_t line = 0;
    std::vector<std::uint64_t> numbers;  ///< Any of them may be the count.
    bool counts_lines = false;
    std::uint64_t records_above = 0;
  };

  void read_units(const csv::TableRow& row);
  /// Returns whether the line states a count.
  bool read_count(const csv::TableRow& row);
  /// Returns whether it is a usual trailer or total.
  bool read_ending(const csv::TableRow& row, bool is_expected);

  std::string key_joiner_;
  std::unordered_map<std::size_t, std::uint64_t> lines_;  ///< By the hash of a cell or a word.
  std::uint64_t records_ = 0;
  std::vector<Count> counts_;
  std::optional<std::string> failure_;
  std::optional<std::string> missing_pages_;
  std::string trailer_;
  std::optional<std::uint64_t> strange_ending_;
  std::map<std::uint64_t, std::string>
      open_remarks_;  ///< Strange ones since the last record: their first words, by line.
  std::set<std::string> strange_words_;
  std::optional<std::uint64_t> strange_remark_;
  std::map<std::string, std::uint64_t> units_;
  LooseFigures figures_;
};

}  // namespace kestrel::importer
