// The lines above, among and below a file's records, as they can be compared with another day's.
#pragma once

#include <map>
#include <set>

#include "base/record/schema.h"
#include "base/record/value.h"
#include "tools/importer/column_sums.h"
#include "tools/importer/wording.h"

namespace kestrel::importer {

/// What is remembered of a whole file's surroundings. The default is that of a file with none.
struct Outline {
  static constexpr unsigned kBits = 21;

  /// Of the lines' words, and of which of their numbers are zero, count the records or sum a column.
  std::uint32_t hash = 0;
  bool has_trailer = false;
  bool ends_open = false;  ///< The last line is a record, and has no line break.

  bool operator==(const Outline&) const = default;
};

/// A whole number in a line, outside its dates.
struct Figure {
  std::uint64_t number = 0;
  std::string name;  ///< The "limit" of "limit=100" or "limit: 100". It may be empty.
};

/// No list of words can tell which lines say that a file is incomplete. So every line counts, except a label
/// whose numbers the records bear out.
class Surroundings {
 public:
  /// These take the file's rows in order.
  void add_line(const csv::TableRow& row, std::vector<Figure> figures, bool is_heading);
  void add_record();
  void add_values(const Schema& schema, const Row& values);
  /// For a column that fills no field.
  void add_ignored(std::size_t column, std::string_view cell);
  void end_open() { ends_open_ = !trailer_; }

  [[nodiscard]] Outline outline() const;
  /// The `usual` outline, with this file's trailer if it had none and this one is beyond doubt.
  [[nodiscard]] Outline with_new_trailer(const Outline& usual) const;
  /// Why this may not be a whole file of a source whose files have the `usual` outline.
  [[nodiscard]] std::optional<std::string> doubt(const Outline& usual) const;
  /// Whether it has unknown words in place of the usual ones, and not just beside them.
  [[nodiscard]] bool is_reworded(const Outline& usual) const;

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
  };
  /// The lines with one wording.
  struct Group {
    std::uint64_t first_line = 0;
    std::string shown;
    Wording::Kind kind = Wording::Kind::kUnknown;
    std::vector<Line> lines;
  };
  /// What a group adds to the hash.
  struct Share {
    const Group* group = nullptr;
    std::uint64_t hash = 0;
    /// Each may be added too, since the usual files may lack what holds today by chance.
    std::vector<std::uint64_t> alternatives;
  };

  /// The hash of the whole file, to be held against a usual one.
  struct Tally {
    std::vector<Share> shares;  ///< In the order of their lines.
    std::uint64_t hash = 0;
    std::vector<std::uint64_t> alternatives;
  };

  [[nodiscard]] Tally tally(const Outline& usual) const;
  /// The group without which the file would be as usual, or null.
  [[nodiscard]] static const Group* new_group(const Tally& tally, const Outline& usual);
  [[nodiscard]] bool is_sum(double amount) const;
  [[nodiscard]] bool counts_section(const Line& line, std::uint64_t number) const;
  [[nodiscard]] bool is_borne_out(const std::string& words, const Line& line) const;
  [[nodiscard]] std::set<std::string> facts_of(const Line& line) const;
  [[nodiscard]] Share share_of(const std::string& words, const Group& group) const;
  [[nodiscard]] std::uint64_t trailer_hash() const;

  std::map<std::string, Group> groups_;
  std::optional<std::string> trailer_;  ///< The words of the last line, if it is below the last record.
  bool ends_open_ = false;
  std::uint64_t records_ = 0;
  std::uint64_t lines_ = 0;
  std::set<std::uint64_t> section_starts_{0};  ///< As numbers of records.
  std::uint64_t last_line_ = 0;
  std::set<std::uint64_t> above_records_;  ///< The places of the lines that a record follows.
  ColumnSums sums_;
  ColumnSums section_sums_;
};

}  // namespace kestrel::importer
