// The operator's guess of which records terminals read most.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace kestrel::uplink {

/// Reads rows of a key and a weight, under an optional header. Gives the heaviest first. Throws InputError.
std::vector<std::string> read_popular_keys(const std::filesystem::path& file, std::size_t most);

}  // namespace kestrel::uplink
