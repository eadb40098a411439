// Codes one column of numbers down one page.
#pragma once

#include "codec/number_model.h"
#include "codec/symbol_stream.h"
#include "record/column.h"

namespace kestrel::codec {

/// Rows are coded in order, and after the same rows of every column that the model refers to.
class NumberCoder {
 public:
  NumberCoder(const NumberModel& model, Sheet& sheet);

  void encode(SymbolWriter& out, const Column& column, int begin, int end);

  /// Throws FormatError.
  void decode(SymbolReader& in, int begin, int end);
  /// Copies the first `rows` rows to a column that has room for them and no values yet.
  void store(Column& column, int rows) const;

 private:
  struct Cell;

  void load(const Column& column);
  Cell open(int row);
  void close(const Cell& cell, std::int64_t number, std::size_t symbol) const;
  [[nodiscard]] std::optional<Symbol> shortcut(const Cell& cell, std::int64_t number) const;
  [[nodiscard]] std::size_t best_grid(int row, std::size_t current) const;
  Symbol encode_number(SymbolWriter& out, const Cell& cell, int row);
  [[nodiscard]] std::int64_t resolve_shortcut(const Cell& cell, std::size_t symbol) const;

  const NumberModel& model_;
  Sheet& sheet_;
  int own_number_;
  int previous_number_;
  int own_traits_;
  int first_grid_trait_;
  std::array<Guesser, kMaxHints> guessers_;
  std::array<std::uint8_t, kSlotsPerPage> on_grids_;  ///< For each row, a bit for each grid that it lies on.
};

}  // namespace kestrel::codec
