// The guesses that a person should check, one to an entry.
#pragma once

#include <string>
#include <vector>

namespace kestrel::drafting {

using Notes = std::vector<std::string>;

}  // namespace kestrel::drafting
