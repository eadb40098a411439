// Decodes one column of numbers down a segment in each lane.
#pragma once

#include "format/page_codec/number_cursor.h"
#include "format/page_codec/symbol_reader.h"

namespace kestrel::page_codec {

template <typename Engine>
class NumberDecoder : NumberCursor<Engine::kWidth> {
  static constexpr std::size_t kWidth = Engine::kWidth;
  using Cursor = NumberCursor<kWidth>;
  using Cursor::model_;
  using Cursor::numbers_;
  using Cursor::traits_;
  using Model = NumberModel;
  using Numbers = Lanes<std::int64_t, kWidth>;
  using Set = LaneSet<kWidth>;

 public:
  NumberDecoder(const Model& model, LaneSheet<kWidth>& sheet) : Cursor(model, sheet) {
    fill(steps_, 1);
    fill(own_steps_, 1);
  }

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
        predict(in.choices, residuals, numbers);
        if (gridded_) count_steps(residuals, numbers);
        add_residuals(in, numbers);
      }
      if (residuals.size() < kWidth) take_shortcuts(symbols, lanes - residuals, numbers);
      this->close(symbols, grid_bits_);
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
         lanes.where([&](std::size_t at) { return either(is_regrid(at), grids[at] != held_grids_[at]); })) {
      if (is_regrid(lane)) read_regrid(in, lane);
      const std::size_t grid = held_grids_[lane] = grids[lane];
      steps_[lane] = grid < model_.grids.size() ? model_.grids[grid].step()
                     : grid == Model::kMaxGrids ? own_steps_[lane]
                                                : 1;
      grid_bits_[lane] = bits::width_of(steps_[lane]) - 1;
      gridded_ |= steps_[lane] != 1;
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

  void predict(const Lanes<std::uint8_t, kWidth>& choices, Set lanes, Numbers& predicted) const {
    const Numbers* const known = numbers_;
    if (!Engine::kMultiplies && (kWidth == 1 || model_.predictors.size() > 1)) {
      const Predictor* const predictors = model_.predictors.data();
      for (const std::size_t lane : lanes) predicted[lane] = predictors[choices[lane]](known, lane);
      return;
    }
    // It is quicker to work out every predictor in every lane than to look up each lane's.
    const auto count = static_cast<std::uint8_t>(model_.predictors.size());
    for (std::uint8_t choice = 0; choice < count; ++choice) {
      const Predictor predictor = model_.predictors[choice];
      each_lane<kWidth>([&](std::size_t lane) {
        const std::int64_t prediction = predictor(known, lane);
        const std::int64_t other = predicted[lane];
        predicted[lane] = choices[lane] == choice ? prediction : other;
      });
    }
  }

  /// Turns numbers into the nearest steps of their grids.
  void count_steps(Set lanes, Numbers& numbers) const {
    if constexpr (kWidth == 1) {
      numbers[0] = bits::steps_near(numbers[0], steps_[0]);
      return;
    }
    // The quotient of two doubles is truncated to the right integer as long as both are held exactly.
    const auto is_small = [&](std::size_t lane) {
      return (bits::magnitude_of(numbers[lane]) | static_cast<std::uint64_t>(steps_[lane])) >> 52U == 0;
    };
    const Set large = lanes.where([&](std::size_t lane) { return both(!is_small(lane), steps_[lane] != 1); });
    each_lane<kWidth>([&](std::size_t lane) {
      const std::int64_t number = numbers[lane];
      const auto rounded = static_cast<double>(is_small(lane) ? wrapping_add(number, steps_[lane] >> 1U) : 0);
      const auto steps = static_cast<std::int64_t>(rounded / static_cast<double>(steps_[lane]));
      numbers[lane] = is_small(lane) ? steps : number;
    });
    for (const std::size_t lane : large) numbers[lane] = bits::steps_near(numbers[lane], steps_[lane]);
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

  Numbers steps_;      ///< Of the grids in `held_grids_`.
  Numbers own_steps_;  ///< Of the grid that each segment stated last.
  Lanes<std::uint64_t, kWidth> grid_bits_{};
  Lanes<std::uint8_t, kWidth> held_grids_{};
  bool gridded_ = false;  ///< Some lane has had a step other than 1.
};

}  // namespace kestrel::page_codec
