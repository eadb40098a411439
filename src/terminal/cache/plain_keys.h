// One page's keys, in a form that can be searched without decoding.
#pragma once

#include <optional>

#include "base/record/bytes.h"
#include "base/record/column.h"

namespace kestrel::core {

/// The keys lie in order, each as what it adds to the one before. Every sixteenth also heads a block, and the
/// heads lie together at the front, so a search touches a few lines of the processor's cache.
class PlainKeys {
 public:
  /// A search that has found its block. It is good while the keys stay as they are.
  struct Search {
    ByteView block;
    std::size_t matched = 0;  ///< How many characters the key shares with the last one that is below it.
    std::optional<std::uint8_t> slot;
  };

  PlainKeys() = default;
  /// The column has a row for each slot. Throws FormatError if a key is too long.
  explicit PlainKeys(const Column& slots);

  /// A search takes three steps. Each asks the processor for what the next needs, so many searches should
  /// take each step together.
  void prefetch() const;
  [[nodiscard]] Search begin_search(std::string_view key) const;
  [[nodiscard]] static std::optional<std::size_t> finish_search(Search search, std::string_view key);

  [[nodiscard]] Column slots() const;
  [[nodiscard]] std::size_t heap_bytes() const { return bytes_.capacity(); }

 private:
  Bytes bytes_;  ///< The heads, each with the size of the rest of its block, and then the blocks.
  std::size_t heads_bytes_ = 0;
};

}  // namespace kestrel::core
