// The lines above, among and below a file's records, as they can be compared with another day's.
#pragma once

#include <map>
#include <set>

#include "base/record/schema.h"
#include "base/record/value.h"
#include "tools/importer/column_sums.h"
#include "tools/importer/outline.h"

namespace kestrel::importer {

/// No list of words can tell which lines say that a file is incomplete. So every line counts, except a label
/// whose numbers the records bear out.
class Surroundings {
 public:
  /// These take the file's rows in order.
  void add_line(const csv::TableRow& row, std::vector<Figure> figures, bool is_heading,
                bool names_page = false);
  void add_record();
  void add_values(const Schema& schema, const Row& values);
  /// For a column that fills no field.
  void add_ignored(std::size_t column, std::string_view cell);
  void end_open() { ends_open_ = !trailer_; }

  [[nodiscard]] bool ends_open() const { return ends_open_; }
  /// The records have been read as values, and no cell of the row is their number or a column's sum.
  [[nodiscard]] bool totals_nothing(const csv::TableRow& row) const;
  [[nodiscard]] Outline outline() const;

 private:
  struct Line {
    std::uint64_t records_above = 0;
    std::vector<Figure> figures;
    std::vector<std::uint64_t> loose;  ///< Those that are no column's sum so far, or since the last line.
    std::size_t sums = 0;              ///< How many of its cells end in such a sum.
    std::vector<double> amounts;       ///< Those with decimals.
    std::vector<std::string> codes;  ///< Its long runs of figures, in which fields of fixed width may stand.
    bool is_heading = false;
    std::uint64_t place = 0;  ///< Among the lines, from 1.
    std::uint64_t line_in_file = 0;
  };
  /// The lines with one wording.
  struct Group {
    bool names_page = false;
    std::string shown;
    Wording::Kind kind = Wording::Kind::kUnknown;
    std::vector<Line> lines;
  };

  [[nodiscard]] bool is_sum(double amount) const;
  [[nodiscard]] bool counts_section(const Line& line, std::uint64_t number) const;
  [[nodiscard]] bool is_borne_out(const std::string& words, const Line& line) const;
  [[nodiscard]] bool counts_otherwise(const Line& line) const;
  [[nodiscard]] Outline::Number number_of(const Group& group, std::size_t index) const;
  [[nodiscard]] Outline::Line outline_of(const std::string& words, const Group& group) const;

  std::map<std::string, Group> groups_;
  std::optional<std::string> trailer_;  ///< The words of the last line, if it is below the last record.
  std::optional<std::string> last_section_;
  std::optional<std::string> last_below_header_;
  bool ends_open_ = false;
  bool has_values_ = false;
  std::uint64_t records_ = 0;
  std::uint64_t lines_ = 0;
  std::set<std::uint64_t> section_starts_{0};  ///< As numbers of records.
  std::uint64_t last_line_ = 0;
  std::set<std::uint64_t> above_records_;  ///< The places of the lines that a record follows.
  ColumnSums sums_;
  ColumnSums section_sums_;
};

}  // namespace kestrel::importer
