// What the encoder and the decoder of a column of numbers both keep track of, so that their contexts agree.
#pragma once

#include "format/page_codec/engine.h"
#include "format/page_codec/number_model.h"

namespace kestrel::page_codec {

template <typename Engine>
class NumberCursor {
 protected:
  static constexpr std::size_t kWidth = Engine::kWidth;
  using Set = LaneSet<kWidth>;
  using Model = NumberModel;
  using Numbers = Lanes<std::int64_t, kWidth>;
  using Traits = Lanes<std::uint8_t, kWidth>;

  /// A step is stated as the place of its highest bit, and the bits below that.
  static constexpr unsigned kStepWidthBits = 6;

  NumberCursor(const Model& model, LaneSheet<kWidth>& sheet)
      : model_(model),
        sheet_(sheet),
        own_number_(sheet.layout.number(model.column)),
        number_above_(sheet.layout.number(model.column, 1)),
        own_traits_(sheet.layout.trait(model.column, 0)),
        first_grid_trait_(model.grid_leader ? sheet.layout.trait(*model.grid_leader, kGrain)
                                            : sheet.layout.trait(model.column, kGrain, 1)),
        hint_count_(model.hints.size()) {
    fill(steps_, 1);
    for (int row = -kRowsBack; row < 0; ++row) fill(sheet.numbers(row)[own_number_], model.seed);
    for (std::size_t hint = 0; hint < hint_count_; ++hint)
      guessers_[hint] = Guesser<kWidth>(model.hints[hint], sheet.layout, model.column);
  }

  void open(int row) {
    numbers_ = sheet_.numbers(row);
    traits_ = sheet_.traits(row);
    copy(traits_[first_grid_trait_], traits_[Model::kGridTrait]);
    fill(traits_[Model::kRegriddedTrait], 0);
    for (std::size_t hint = 0; hint < hint_count_; ++hint)
      guessers_[hint].next(numbers_, row, numbers_[hint], traits_[Model::kFirstDoubtTrait + hint]);
  }

  void regrid(std::size_t grid, std::size_t lane) {
    traits_[Model::kGridTrait][lane] = static_cast<std::uint8_t>(grid);
    traits_[Model::kRegriddedTrait][lane] = 1;
  }

  /// Whether a lane's grid is another than the one whose step it holds.
  [[nodiscard]] bool has_moved(std::size_t lane) const {
    return traits_[Model::kGridTrait][lane] != held_grids_[lane];
  }

  void hold_step(std::int64_t step, std::size_t lane) {
    held_grids_[lane] = traits_[Model::kGridTrait][lane];
    steps_[lane] = step;
    grid_bits_[lane] = bits::width_of(step) - 1;
    gridded_ |= step != 1;
  }

  /// Gives some lanes what their choices of predictor expect, in steps of their grids.
  void predict(const Traits& choices, Set lanes, Numbers& predicted) const {
    apply_predictors(choices, lanes, predicted);
    if (gridded_) count_steps(lanes, predicted);
  }

  /// Ends the row, whose numbers are in the sheet.
  void close(const Lanes<Symbol, kWidth>& symbols) {
    const Lanes<std::uint64_t, kWidth>& grid_bits = grid_bits_;
    const Numbers& numbers = numbers_[own_number_];
    const Numbers& above = numbers_[number_above_];
    Traits* const own = traits_ + own_traits_;
    copy(traits_[Model::kGridTrait], own[kGrain]);
    each_lane<kWidth>([&](std::size_t lane) { own[kOutcome][lane] = outcome_of(symbols[lane]); });
    if (model_.level_asked) {
      each_lane<kWidth>([&](std::size_t lane) {
        own[kLevel][lane] = level_of(bits::magnitude_of(numbers[lane]) >> grid_bits[lane]);
      });
    }
    if (model_.change_asked) {
      each_lane<kWidth>([&](std::size_t lane) {
        const std::int64_t change = wrapping_subtract(numbers[lane], above[lane]);
        const std::uint64_t size = level_of(bits::magnitude_of(change) >> grid_bits[lane]);
        const auto negative = static_cast<std::uint64_t>(change >> 63U);
        own[kChange][lane] = 128 + (size ^ negative) - negative;
      });
    }
  }

  const Model& model_;
  LaneSheet<kWidth>& sheet_;
  std::ptrdiff_t own_number_;
  std::ptrdiff_t number_above_;
  Numbers* numbers_ = nullptr;
  Traits* traits_ = nullptr;
  Numbers steps_;  ///< Of the grids in `held_grids_`.

 private:
  void apply_predictors(const Traits& choices, Set lanes, Numbers& predicted) const {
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

  /// Zero for no value, then an exact prediction, the shortcuts, and ever larger residuals.
  static std::uint8_t outcome_of(Symbol symbol) {
    const Symbol shortcut = 2 + std::min<Symbol>(symbol - Model::kFirstEcho, Model::kMaxEchoes);
    const Symbol size_class = static_cast<Symbol>(symbol - Model::kFirstResidual) / 2;
    const Symbol coarse = std::min<Symbol>(size_class, static_cast<Symbol>(size_class + kLoneMagnitudes) / 2);
    const Symbol residual = coarse == 0 ? 1 : 2 + Model::kMaxEchoes + coarse;
    const Symbol outcome = symbol < Model::kFirstResidual ? shortcut : residual;
    return static_cast<std::uint8_t>(symbol < Model::kFirstEcho ? 0 : outcome);
  }

  Lanes<std::uint64_t, kWidth> grid_bits_{};  ///< What each lane's grid makes redundant.
  Traits held_grids_{};
  bool gridded_ = false;  ///< Some lane has had a step other than 1.
  std::ptrdiff_t own_traits_;
  std::ptrdiff_t first_grid_trait_;
  std::size_t hint_count_;
  std::array<Guesser<kWidth>, kMaxHints> guessers_;
};

}  // namespace kestrel::page_codec
