// Times the store and its checkpoints on a workload's records.
#pragma once

#include <filesystem>

namespace kestrel::lab::store_year {

/// Prints the figures. Throws if a value reads back wrong.
void time_store(const std::filesystem::path& workload);

}  // namespace kestrel::lab::store_year
