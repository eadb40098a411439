// The patterns of SCAN's MATCH: * ? [a-z] [^abc] and \ to escape, compared byte by byte.
#pragma once

#include <string_view>

namespace kestrel::resp {

[[nodiscard]] bool glob_matches(std::string_view pattern, std::string_view text);
/// What every match starts with.
[[nodiscard]] inline std::string_view glob_prefix(std::string_view pattern) {
  return pattern.substr(0, pattern.find_first_of("*?[\\"));
}

}  // namespace kestrel::resp
