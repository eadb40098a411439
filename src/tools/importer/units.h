// Holds the units that a file states against those of the feed.
#pragma once

#include "tools/importer/table_file.h"

namespace kestrel::importer {

inline bool has_unit(const Field& field) {
  return field.type == FieldType::kInt || field.type == FieldType::kDecimal;
}

/// For a table that has been read to its end. Gives ImportOptions::units, with those that the file
/// states for these columns of numbers or for all. Throws InputError for one that is not the feed's, or is
/// not known to leave the numbers as they are.
std::vector<std::string> check_units(const TableFile& table, std::span<const std::size_t> columns);

}  // namespace kestrel::importer
