// Sorts the keys of a read.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace kestrel::core {

/// The keys' places, in the order of the keys.
std::vector<std::uint32_t> key_order(std::span<const std::string> keys);

}  // namespace kestrel::core
