// What an encoder wrote in one role, kept so that a context tree can be learned from it.
#pragma once

#include "format/page_codec/context_tree.h"

namespace kestrel::page_codec {

/// A symbol, and the plain bits that go with it.
struct Spelling {
  Symbol symbol = 0;
  std::uint8_t bit_count = 0;
  std::uint64_t bits = 0;
};

struct Examples {
  static constexpr std::size_t kMostKept = 150'000;

  struct Spelled {
    Symbol symbol;
    std::uint8_t bit_count;
  };

  [[nodiscard]] std::size_t size() const { return spellings.size() / choices; }

  /// `spell` takes a choice and gives a Spelling.
  template <typename Spell>
  void add(const Lanes<std::uint8_t, 1>* row_traits, const Spell& spell) {
    if (spellings.size() >= kMostKept * choices) return;
    for (const TraitOffset offset : offsets) traits.push_back(row_traits[offset]);
    for (std::size_t choice = 0; choice < choices; ++choice) {
      const Spelling spelling = spell(choice);
      spellings.push_back({spelling.symbol, spelling.bit_count});
    }
  }

  ContextTree* tree = nullptr;       ///< Whose symbols these are.
  std::vector<TraitOffset> offsets;  ///< The traits that it may ask about.
  std::size_t choices = 1;
  std::vector<Lanes<std::uint8_t, 1>> traits;  ///< For each example, one for each offset.
  std::vector<Spelled> spellings;              ///< For each example, one for each choice.
};

}  // namespace kestrel::page_codec
