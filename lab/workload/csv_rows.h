// A workload's CSV files, a row at a time.
#pragma once

#include <filesystem>
#include <functional>
#include <span>

namespace kestrel::lab::workload {

using CsvRow = std::span<const std::string>;

/// Hands over the header too. Spaces are data. Throws InputError.
void read_csv(const std::filesystem::path& file, const std::function<void(CsvRow)>& reader);

/// The keys of popularity.csv, most read first. None if the workload has no such file.
std::vector<std::string> popular_keys(const std::filesystem::path& workload, std::size_t most);

}  // namespace kestrel::lab::workload
