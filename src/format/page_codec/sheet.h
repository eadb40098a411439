// Segments while they are being coded: their rows, and what is known about each of their cells.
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

/// Holds a segment in each lane.
template <std::size_t Width>
class LaneSheet {
 public:
  using Numbers = Lanes<std::int64_t, Width>;
  using Traits = Lanes<std::uint8_t, Width>;

  /// Apart from text.
  static std::size_t bytes_for(SheetShape shape, int rows) {
    return index(rows, shape.numbers_per_row() * sizeof(Numbers) + shape.traits_per_row() * sizeof(Traits));
  }

  /// Makes room for segments of up to so many rows, keeping the storage of the last ones.
  void reset(SheetShape new_layout, int rows) {
    layout = new_layout;
    rows_ = rows;
    numbers_.make_room(index(rows, layout.numbers_per_row()));
    traits_.make_room(index(rows, layout.traits_per_row()));
    if (std::ssize(texts_) < layout.columns) texts_.resize(layout.columns);
    std::memset(traits_.data(), 0, index(0, layout.traits_per_row()) * sizeof(Traits));
  }

  [[nodiscard]] int rows() const { return rows_; }
  /// A cell without a value repeats the number above it.
  Numbers* numbers(int row) { return numbers_.data() + index(row, layout.numbers_per_row()); }
  Traits* traits(int row) { return traits_.data() + index(row, layout.traits_per_row()); }
  TextColumn<Width>& text(int column) { return *texts_[column]; }
  /// Gives a column of text no rows.
  TextColumn<Width>& start_text(int column) {
    if (!texts_[column]) texts_[column] = std::make_unique<TextColumn<Width>>();
    texts_[column]->clear(rows_);
    return *texts_[column];
  }

  SheetShape layout;

 private:
  static std::size_t index(int row, std::size_t per_row) { return (kRowsBack + row) * per_row; }

  int rows_ = 0;
  Scratch<Numbers> numbers_;
  Scratch<Traits> traits_;
  std::vector<std::unique_ptr<TextColumn<Width>>> texts_;
};

/// An encoder's one segment.
struct Sheet : LaneSheet<1> {
  void reset(SheetShape new_layout, std::span<const std::uint8_t> new_slots) {
    slots.assign(new_slots.begin(), new_slots.end());
    LaneSheet::reset(new_layout, static_cast<int>(slots.size()));
  }

  std::vector<std::uint8_t> slots;  ///< Each row's place in the page.
};

}  // namespace kestrel::page_codec
