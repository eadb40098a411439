// Runs another program to its end.
#pragma once

#include <string>
#include <vector>

namespace kestrel::upgrades {

/// Gives its standard output. Throws InputError if it cannot start, or fails.
std::string output_of(std::vector<std::string> words);

}  // namespace kestrel::upgrades
