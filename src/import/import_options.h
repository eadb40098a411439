// How a file spells its records. The defaults read a workload's records.csv.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace kestrel {

enum class RepeatedKeys : std::uint8_t { kRefuse, kKeepFirst, kKeepLast };

struct ImportOptions {
  std::optional<char> separator;             ///< None means the one that fits the first rows.
  std::string encoding;                      ///< Empty for UTF-8.
  std::vector<std::string> column_names;     ///< For a file without a header.
  std::vector<std::string> ignored_columns;  ///< Any other column must be a field or a part of the key.
  std::size_t footer_rows = 0;
  bool trim = false;  ///< Text loses the spaces at its ends. Numbers and times always do.

  std::vector<std::string> key_columns;  ///< Joined to make the key. Empty for the column of the key's name.
  std::string key_joiner = ":";
  RepeatedKeys repeated_keys = RepeatedKeys::kRefuse;

  // An entry of these two lists holds for one column if it starts with "COLUMN=", and otherwise for all.
  std::vector<std::string> no_value;      ///< Cells that stand for no value.
  std::vector<std::string> date_formats;  ///< See TimeSpelling.
  std::string utc_offset = "Z";           ///< For times that state none.
  std::optional<char> decimal_mark;       ///< Naming it also admits thousands separators.

  std::size_t max_bad_rows = 0;  ///< This many may be left out before the file is refused.
};

}  // namespace kestrel
