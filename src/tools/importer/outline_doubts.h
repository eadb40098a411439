// Holds the lines round a file's table against those of its source's earlier files.
#pragma once

#include <functional>

#include "tools/importer/outline.h"

namespace kestrel::importer {

/// How a file's keys differ from those that its source has listed.
struct Turnover {
  std::uint64_t dropped = 0;
  std::uint64_t dropped_last = 0;  ///< So many of the last records of the source's latest file are dropped.
  /// Whether the first record below a line of the file has a new key.
  std::function<bool(std::uint64_t line)> heads_new_key = [](std::uint64_t /*line*/) { return false; };
};

/// Why `today` may not be a whole file of a source whose files have the `usual` outline.
std::optional<std::string> doubt_of_outline(const Outline& today, const Outline& usual,
                                            const Turnover& turnover);

/// For a file beyond that doubt: whether its trailer, a count or a sum shows that it was not cut.
bool proves_its_end(const Outline& today, const Outline& usual);

/// A line of unknown words that stands in place of a usual one, and not just beside them.
std::optional<std::string> rewording(const Outline& today, const Outline& usual);

}  // namespace kestrel::importer
