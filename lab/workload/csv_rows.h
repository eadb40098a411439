// A workload's CSV files, a row at a time.
#pragma once

#include <filesystem>
#include <functional>
#include <span>

namespace kestrel::lab::workload {

using CsvRow = std::span<const std::string>;
using CsvReader = std::function<void(CsvRow)>;

/// Hands over the header, and then the other rows on many threads and in no order. Spaces are data. Throws
/// InputError.
void read_csv(const std::filesystem::path& path, const CsvReader& header, const CsvReader& rows);

/// The keys of popularity.csv, most read first. None if the workload has no such file.
std::vector<std::string> popular_keys(const std::filesystem::path& workload, std::size_t most);

}  // namespace kestrel::lab::workload
