// Decodes one column of numbers down a segment in each lane.
#pragma once

#include "format/page_codec/number_cursor.h"
#include "format/page_codec/symbol_reader.h"

namespace kestrel::page_codec {

template <typename Engine>
class NumberDecoder : NumberCursor<Engine> {
  static constexpr std::size_t kWidth = Engine::kWidth;
  using Cursor = NumberCursor<Engine>;
  using Cursor::model_;
  using Cursor::numbers_;
  using Cursor::steps_;
  using Cursor::traits_;
  using Model = NumberModel;
  using Numbers = Lanes<std::int64_t, kWidth>;
  using Set = LaneSet<kWidth>;

 public:
  NumberDecoder(const Model& model, LaneSheet<kWidth>& sheet) : Cursor(model, sheet) { fill(own_steps_, 1); }

  /// Rows come in order, and after the same row of every column that the model refers to. Other lanes get a
  /// cell without a value. Throws FormatError.
  void decode(SymbolReader<Engine>& in, int row, Set lanes) {
    Engine::run([&] {
      this->open(row);
      in.read(model_.tree, traits_, lanes);
      follow_grids(in, lanes);
      const Lanes<Symbol, kWidth>& symbols = in.symbols;
      const Set residuals = lanes.where([&](std::size_t lane) { return is_residual(symbols[lane]); });
      Numbers& numbers = numbers_[this->own_number_];
      if (!residuals.empty()) {
        this->predict(in.choices, residuals, numbers);
        add_residuals(in, numbers);
      }
      if (residuals.size() < kWidth) take_shortcuts(symbols, lanes - residuals, numbers);
      this->close(symbols);
    });
  }

 private:
  static bool is_residual(Symbol symbol) {
    return static_cast<Symbol>(symbol - Model::kFirstResidual) < kResidualSymbols;
  }

  /// Reads any changes of grid and the symbols after them, and finds the step of each lane's grid.
  void follow_grids(SymbolReader<Engine>& in, Set lanes) {
    const Lanes<std::uint8_t, kWidth>& grids = traits_[Model::kGridTrait];
    const auto is_regrid = [&](std::size_t lane) {
      return static_cast<Symbol>(in.symbols[lane] - Model::kFirstRegrid) <= Model::kMaxGrids;
    };
    for (const std::size_t lane :
         lanes.where([&](std::size_t at) { return either(is_regrid(at), this->has_moved(at)); })) {
      if (is_regrid(lane)) read_regrid(in, lane);
      const std::size_t grid = grids[lane];
      const std::int64_t unlisted = grid == Model::kMaxGrids ? own_steps_[lane] : 1;
      this->hold_step(grid < model_.grids.size() ? model_.grids[grid].step() : unlisted, lane);
    }
  }

  void read_regrid(SymbolReader<Engine>& in, std::size_t lane) {
    if (in.symbols[lane] == Model::kOwnGrid) {
      const auto bit_count = static_cast<unsigned>(in.bits(Cursor::kStepWidthBits, lane) % 63);
      own_steps_[lane] = static_cast<std::int64_t>(std::uint64_t{1} << bit_count | in.bits(bit_count, lane));
    }
    this->regrid(in.symbols[lane] - Model::kFirstRegrid, lane);
    in.symbols[lane] = in.read(model_.tree, traits_, lane);
  }

  void add_residuals(SymbolReader<Engine>& in, Numbers& numbers) const {
    Lanes<Symbol, kWidth> symbols;
    Lanes<std::uint8_t, kWidth> counts;
    each_lane<kWidth>([&](std::size_t lane) {
      symbols[lane] = is_residual(in.symbols[lane]) ? in.symbols[lane] - Model::kFirstResidual : 0;
      counts[lane] = residual_bits(symbols[lane]);
    });
    Lanes<std::uint64_t, kWidth> plain;
    in.bits(counts, plain);
    each_lane<kWidth>([&](std::size_t lane) {
      const std::uint64_t steps = wrapping_add(numbers[lane], residual_of(symbols[lane], plain[lane]));
      numbers[lane] = static_cast<std::int64_t>(steps * steps_[lane]);
    });
  }

  /// Fills in the cells that are absent, echoes or favourites.
  void take_shortcuts(const Lanes<Symbol, kWidth>& symbols, Set lanes, Numbers& numbers) const {
    const auto take = [&](Symbol symbol, const Numbers& source) {
      each_lane<kWidth>([&](std::size_t lane) {
        const std::int64_t echoed = source[lane];
        const std::int64_t own = numbers[lane];
        numbers[lane] = symbols[lane] == symbol ? echoed : own;
      });
    };
    take(Model::kAbsent, numbers_[this->number_above_]);
    if (lanes.empty()) return;
    const auto echoes = static_cast<Symbol>(model_.echoes.size());
    for (Symbol echo = 0; echo < echoes; ++echo)
      take(Model::kFirstEcho + echo, numbers_[model_.echoes[echo]]);
    const std::span<const std::int64_t> favourites = model_.favourites;
    for (const std::size_t lane : lanes.where([&](std::size_t at) {
           return both(symbols[at] != Model::kAbsent,
                       static_cast<Symbol>(symbols[at] - Model::kFirstEcho) >= echoes);
         })) {
      const auto favourite = static_cast<std::size_t>(symbols[lane] - Model::kFirstFavourite);
      if (favourite >= favourites.size()) throw FormatError("a number is misspelled");
      numbers[lane] = favourites[favourite];
    }
  }

  Numbers own_steps_;  ///< Of the grid that each segment stated last.
};

}  // namespace kestrel::page_codec
