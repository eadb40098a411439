// The patterns of SCAN's MATCH: * ? [a-z] [^abc] and \ to escape, compared byte by byte.
#pragma once

#include <array>
#include <bitset>
#include <string_view>

#include "base/record/limits.h"

namespace kestrel::resp {

/// Matches a key in one pass, whatever the pattern, since the store is locked meanwhile. It follows all the
/// ways to match at once, as in the Shift-And algorithm.
class Glob {
 public:
  explicit Glob(std::string_view pattern);

  /// Only for text of at most kMaxKeyBytes.
  [[nodiscard]] bool matches(std::string_view key) const;

 private:
  /// Bit N stands for having matched the first N of the pattern's parts that take one byte each.
  using Places = std::bitset<kMaxKeyBytes + 1>;

  std::array<Places, 256> passed_by_;  ///< For each byte, the places from which it leads to the next.
  Places stars_;                       ///< Where any byte may be passed over.
  Places end_;                         ///< Empty if the pattern needs more bytes than a key has.
};

/// What every match starts with.
[[nodiscard]] inline std::string_view glob_prefix(std::string_view pattern) {
  return pattern.substr(0, pattern.find_first_of("*?[\\"));
}

}  // namespace kestrel::resp
