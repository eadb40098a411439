// Codes one column of numbers down one page.
#pragma once

#include "base/record/column.h"
#include "format/page_codec/number_model.h"
#include "format/page_codec/symbol_stream.h"

namespace kestrel::page_codec {

/// Rows are coded in order, and after the same rows of every column that the model refers to.
class NumberCoder {
 public:
  NumberCoder(const NumberModel& model, Sheet& sheet);

  void encode(SymbolWriter& out, const Column& column, int begin, int end);

  /// Throws FormatError.
  void decode(SymbolReader& in, int begin, int end);
  /// Copies rows to their slots, as far as the column has them.
  void store(Column& column, int begin, int end) const;

 private:
  class Cell;
  /// The model's, then the finest in any places that are left, and last the page's own.
  using Grids = std::array<bits::Grid, NumberModel::kMaxGrids + 1>;

  static const Grids kFinestGrids;

  void load(const Column& column);
  void guess(const Cell& cell, int row);
  [[nodiscard]] std::size_t best_grid(int row, std::size_t current) const;
  [[nodiscard]] std::int64_t own_step(int row, std::int64_t rival) const;
  void choose_grid(SymbolWriter& out, Cell& cell, int row);
  Symbol encode_number(SymbolWriter& out, Cell& cell, int row);

  const NumberModel& model_;
  Sheet& sheet_;
  std::size_t hint_count_;
  Grids grids_ = kFinestGrids;
  std::array<Guesser, kMaxHints> guessers_;
  std::array<std::uint8_t, kSlotsPerPage> on_grids_;  ///< For each row, a bit for each grid that it lies on.
};

}  // namespace kestrel::page_codec
