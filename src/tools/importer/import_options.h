// How a file spells its records. The defaults read a workload's records.csv.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/record/value.h"

namespace kestrel::importer {

enum class RepeatedKeys : std::uint8_t { kRefuse, kKeepFirst, kKeepLast };

inline constexpr std::size_t kMostFooterRows = 1000;

struct ImportOptions {
  std::optional<char> separator;             ///< None means the one that fits the first rows.
  std::string encoding;                      ///< Empty for UTF-8.
  std::vector<std::string> column_names;     ///< In place of the file's header, if it has one.
  std::vector<std::string> known_header;     ///< The one that those names replaced in the feed's first file.
  std::vector<std::string> ignored_columns;  ///< Any other column must be a field or a part of the key.
  std::optional<std::uint64_t> header_line;  ///< 0 for a file with no header.
  std::optional<std::size_t> footer_rows;
  bool footer_is_remembered = false;  ///< From another file, so the rows must look like a footer.
  bool all_rows = false;              ///< No row is taken for a remark or for the header of another table.
  bool trim = false;                  ///< Text loses the spaces at its ends. Numbers and times always do.

  std::vector<std::string> key_columns;   ///< Joined to make the key. Empty for the column of the key's name.
  std::optional<std::string> key_joiner;  ///< None means a colon.
  /// A part of the remembered key that this file lacks, while the column of the key's name is another part.
  std::string absent_key_column;
  RepeatedKeys repeated_keys = RepeatedKeys::kRefuse;

  // An entry of these three lists holds for one column if it starts with "COLUMN=", and otherwise for all.
  std::vector<std::string> no_value;      ///< Cells that stand for no value.
  std::vector<std::string> date_formats;  ///< See TimeSpelling.
  std::vector<std::string> units;     ///< Those that the feed's numbers are in, as a file would state them.
  std::string utc_offset;             ///< For times that state none. Empty for UTC.
  std::optional<char> decimal_mark;   ///< Naming it also admits thousands separators and currency signs.
  bool mark_is_remembered = false;    ///< From another file, so this one must not speak against it.
  bool apostrophe_thousands = false;  ///< 110'165 is a whole number, and not a price in ticks.

  std::size_t max_bad_rows = 0;  ///< This many may be left out before the file is refused.
  bool trusted = false;          ///< The file is whole, and no line that is passed over is a record.
  /// The lines that are records, however they look. They hold for this file alone.
  std::set<std::uint64_t> kept_lines;
  /// Set by a load. A row whose only filled cell is a listed key is that key's record, however it looks.
  std::function<bool(std::string_view)> is_listed;
  /// Set by a load. The feed's record of a key, with a value for each field.
  std::function<std::optional<Row>(std::string_view)> listed_record;
  bool is_first_file = false;  ///< It founds a feed, so the units that it states become the feed's.
  bool alone = false;          ///< The options that the schema remembers do not apply.

  /// What is left to say once a source holds all the others.
  [[nodiscard]] ImportOptions allowances() const {
    return {.max_bad_rows = max_bad_rows, .trusted = trusted};
  }
};

}  // namespace kestrel::importer
