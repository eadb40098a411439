// Decides what it means that a source no longer lists a key, where other publishers may own that key.
#pragma once

#include "tools/loader/feed_view.h"

namespace kestrel::loader {

enum class Absence : std::uint8_t {
  kDelisted,  ///< The key is marked, and later deleted.
  kDoubtful,  ///< It may be delisted or another's, so it is marked but never deleted.
  kForeign,   ///< It only came with the source's first file or series, and is another publisher's.
};

/// A key is delisted unless it is under another publisher's prefix, of which the file has no key at all.
class Absences {
 public:
  /// The keys of the file, and all that the source has, are in order. The view must outlive it.
  Absences(loads::SourceNumber source, std::span<const std::string_view> in_file,
           std::span<const std::string_view> of_source, const FeedView& feed);

  /// A key that was once foreign stays so, until the file or its publisher has a prefix of that key.
  [[nodiscard]] Absence of(std::string_view key) const;

 private:
  loads::SourceNumber source_;
  const FeedView& feed_;
  std::map<std::string_view, Absence> prefixes_;
};

/// The file's first key under each prefix of another publisher, in order. They show the ledger that its
/// source uses the prefix.
std::vector<std::string_view> first_keys_under_prefixes(std::span<const std::string_view> in_file,
                                                        const FeedView& feed);

}  // namespace kestrel::loader
