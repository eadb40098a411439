// A page while it is being coded: its occupied rows, and what is known about each of their cells.
#pragma once

#include <memory>

#include "format/page_codec/context_tree.h"
#include "format/page_codec/text_column.h"

namespace kestrel::page_codec {

/// One-byte summaries of a cell, which context trees ask about.
enum CellTrait : std::uint8_t {
  kOutcome,  ///< How it was spelled. Zero for no value.
  kLevel,    ///< A number's size, or a text's label or first character.
  kChange,   ///< How it differs from the row before.
  kGrain,    ///< A number's grid, or a text's length.
  kCellTraits
};

/// Each row's traits begin with a few that belong to whichever cell is being coded.
inline constexpr int kLocalTraits = 14;
/// So do its numbers: the guesses of the column's hints.
inline constexpr int kMaxHints = 2;
inline constexpr int kLocalNumbers = kMaxHints;
inline constexpr int kRowsBack = 6;

/// Where things lie in a sheet, relative to the current row.
struct SheetShape {
  [[nodiscard]] int numbers_per_row() const { return kLocalNumbers + columns; }
  [[nodiscard]] int traits_per_row() const { return kLocalTraits + columns * kCellTraits; }
  [[nodiscard]] int number(int column, int back = 0) const {
    return kLocalNumbers + column - back * numbers_per_row();
  }
  [[nodiscard]] TraitOffset trait(int column, int which, int back = 0) const {
    return static_cast<TraitOffset>(kLocalTraits + column * kCellTraits + which - back * traits_per_row());
  }

  int columns = 0;
};

class Sheet {
 public:
  /// Makes room for a page, keeping the storage of the last one.
  void reset(SheetShape new_layout, std::span<const std::uint8_t> new_slots) {
    layout = new_layout;
    slots.assign(new_slots.begin(), new_slots.end());
    grow(numbers_, (kRowsBack + slots.size()) * layout.numbers_per_row());
    grow(traits_, (kRowsBack + slots.size()) * layout.traits_per_row());
    grow(texts_, layout.columns);
    std::fill(numbers_.data(), numbers(0), 0);
    std::fill(traits_.data(), traits(0), 0);
  }

  [[nodiscard]] int rows() const { return static_cast<int>(slots.size()); }
  /// A cell without a value repeats the number above it.
  std::int64_t* numbers(int row) { return numbers_.data() + index(row, layout.numbers_per_row()); }
  std::uint8_t* traits(int row) { return traits_.data() + index(row, layout.traits_per_row()); }
  TextColumn& text(int column) {
    if (!texts_[column]) texts_[column] = std::make_unique<TextColumn>();
    return *texts_[column];
  }

  SheetShape layout;
  std::vector<std::uint8_t> slots;  ///< Each row's place in the page.

 private:
  static std::size_t index(int row, std::size_t per_row) { return (kRowsBack + row) * per_row; }
  template <typename Item>
  static void grow(std::vector<Item>& items, std::size_t size) {
    if (items.size() < size) items.resize(size);
  }

  std::vector<std::int64_t> numbers_;
  std::vector<std::uint8_t> traits_;
  std::vector<std::unique_ptr<TextColumn>> texts_;
};

}  // namespace kestrel::page_codec
