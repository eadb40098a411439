// Encodes one column of numbers down one segment.
#pragma once

#include "base/record/column.h"
#include "format/page_codec/number_cursor.h"
#include "format/page_codec/symbol_stream.h"

namespace kestrel::page_codec {

class NumberEncoder : NumberCursor<1> {
 public:
  NumberEncoder(const NumberModel& model, Sheet& sheet);

  /// Comes after every column that the model refers to.
  void encode(SymbolWriter& out, const Column& column);

 private:
  /// The model's, then the finest in any places that are left, and last the segment's own.
  using Grids = std::array<bits::Grid, NumberModel::kMaxGrids + 1>;

  static const Grids kFinestGrids;

  [[nodiscard]] std::int64_t number() const { return numbers_[own_number_][0]; }
  [[nodiscard]] std::size_t grid_index() const { return traits_[Model::kGridTrait][0]; }

  void load(const Column& column);
  [[nodiscard]] Symbol find_shortcut() const;
  [[nodiscard]] std::size_t best_grid(int row, std::size_t current) const;
  [[nodiscard]] std::int64_t own_step(int row, std::int64_t rival) const;
  void choose_grid(SymbolWriter& out, int row);
  Symbol encode_number(SymbolWriter& out, int row);

  std::span<const std::uint8_t> slots_;
  Grids grids_ = kFinestGrids;
  std::array<std::uint8_t, kSlotsPerPage> on_grids_;  ///< For each row, a bit for each grid that it lies on.
};

}  // namespace kestrel::page_codec
