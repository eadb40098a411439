// What a command line says about a file. It steers a draft, or adds to a source for one load.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/importer/check.h"

namespace kestrel::importer {

enum class RepeatedKeys : std::uint8_t { kRefuse, kKeepFirst, kKeepLast };

inline constexpr std::size_t kMostFooterRows = 1000;

struct ImportOptions {
  std::optional<char> separator;             ///< None means the one that fits the first rows.
  std::string encoding;                      ///< Empty for UTF-8.
  std::vector<std::string> column_names;     ///< In place of the file's header, if it has one.
  std::vector<std::string> ignored_columns;  ///< Any other column must be a field or a part of the key.
  std::optional<std::uint64_t> header_line;  ///< 0 for a file with no header.
  std::optional<std::size_t> footer_rows;
  bool trim = false;  ///< Text loses the spaces at its ends. Numbers and times always do.

  std::vector<std::string> key_columns;   ///< Joined to make the key. Empty for the column of the key's name.
  std::optional<std::string> key_joiner;  ///< None means a colon.
  RepeatedKeys repeated_keys = RepeatedKeys::kRefuse;

  // An entry of these two lists holds for one column if it starts with "COLUMN=", and otherwise for all.
  std::vector<std::string> no_value;      ///< Cells that stand for no value.
  std::vector<std::string> date_formats;  ///< See TimeSpelling.
  std::string utc_offset;                 ///< For times that state none. Empty for UTC.
  std::optional<char> decimal_mark;       ///< Naming it also admits thousands separators and currency signs.
  bool apostrophe_thousands = false;      ///< 110'165 is a whole number, and not a price in ticks.
  bool no_final_break = false;            ///< The last row may lack its line break.

  std::size_t max_bad_rows = 0;  ///< This many may be left out before the file is refused.
  Checks overruled;
  bool alone = false;  ///< The options that the schema remembers do not apply.

  /// What is left to say once a source holds all the others.
  [[nodiscard]] ImportOptions allowances() const {
    return {.encoding = encoding, .max_bad_rows = max_bad_rows, .overruled = overruled};
  }
};

/// The COLUMN of an option's COLUMN=VALUE. Empty if the entry holds for all.
inline std::string_view column_of_entry(std::string_view entry) {
  return entry.substr(0, entry.find('=') == std::string::npos ? 0 : entry.find('='));
}

}  // namespace kestrel::importer
