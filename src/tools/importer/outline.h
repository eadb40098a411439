// What the lines round a file's table say, in the form in which a source's files are remembered.
#pragma once

#include <map>
#include <optional>

#include "base/record/bytes.h"
#include "tools/importer/wording.h"

namespace kestrel::importer {

/// A whole number in a line, outside its dates.
struct Figure {
  std::uint64_t number = 0;
  bool is_statistic = false;  ///< Its label is known to tell of the market, as "Delistings" does.
  bool is_loss = false;       ///< Its label is known to tell of what the file lacks, as "Omitted" does.
  bool is_limit = false;      ///< Its label is known to name no count, but the most that a file may have.
};

/// That of a source has only the facts which held in all of its files. The default is that of a bare table.
struct Outline {
  struct Number {
    Figure figure;
    /// It counts the records, and this many more, such as the header and blank lines.
    std::optional<std::uint64_t> surplus;
    bool counts_section = false;
    bool counts_pages = false;  ///< Its line names a page, and it is the number of such lines.
    bool is_zero = false;
    bool is_sum = false;             ///< Known only of a file at hand.
    std::uint64_t steady_files = 1;  ///< So many files in a row have had this value.
    std::uint64_t changes = 0;
  };
  /// The lines with one wording.
  struct Line {
    Wording::Kind kind = Wording::Kind::kUnknown;
    bool is_section = false;   ///< It stands below the header, and never below the last record.
    bool is_optional = false;  ///< Some whole files have lacked it.
    bool is_harmless = false;  ///< It is a plain label whose numbers the records bear out.
    bool heads_records = false;
    bool counts_otherwise = false;  ///< It has the count of the records with decimals, or within a code.
    std::uint64_t sums = 0;         ///< So many of its cells are the sum of a column.
    std::vector<Number> numbers;
    // The rest is known only of a file at hand.
    bool is_below = false;  ///< One stands below the last record.
    std::vector<std::uint64_t> places;
    std::string shown;
  };

  std::map<std::uint64_t, Line> lines;        ///< By a hash of their wording.
  std::optional<std::uint64_t> trailer;       ///< The last line, if it is below the last record.
  std::optional<std::uint64_t> last_section;  ///< The last line between the header and the last record.
  bool ends_open = false;                     ///< The last line is a record, and has no line break.
  std::uint64_t records = 0;

  /// The outline of a source whose files had the `usual` one, once this file is known to be whole too.
  [[nodiscard]] Outline after(const Outline& usual) const;

  void write(Writer& out) const;
  /// Throws FormatError.
  static Outline read(Reader& in);
};

}  // namespace kestrel::importer
