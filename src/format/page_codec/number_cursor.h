// What the encoder and the decoder of a column of numbers both keep track of, so that their contexts agree.
#pragma once

#include "format/page_codec/number_model.h"

namespace kestrel::page_codec {

template <std::size_t Width>
class NumberCursor {
 protected:
  using Model = NumberModel;
  using Numbers = Lanes<std::int64_t, Width>;
  using Traits = Lanes<std::uint8_t, Width>;

  /// A step is stated as the place of its highest bit, and the bits below that.
  static constexpr unsigned kStepWidthBits = 6;

  NumberCursor(const Model& model, LaneSheet<Width>& sheet)
      : model_(model),
        sheet_(sheet),
        own_number_(sheet.layout.number(model.column)),
        number_above_(sheet.layout.number(model.column, 1)),
        own_traits_(sheet.layout.trait(model.column, 0)),
        first_grid_trait_(model.grid_leader ? sheet.layout.trait(*model.grid_leader, kGrain)
                                            : sheet.layout.trait(model.column, kGrain, 1)),
        hint_count_(model.hints.size()) {
    for (int row = -kRowsBack; row < 0; ++row) fill(sheet.numbers(row)[own_number_], model.seed);
    for (std::size_t hint = 0; hint < hint_count_; ++hint)
      guessers_[hint] = Guesser<Width>(model.hints[hint], sheet.layout, model.column);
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

  /// Ends the row, whose numbers are in the sheet. `grid_bits` are what each lane's grid makes redundant.
  void close(const Lanes<Symbol, Width>& symbols, const Lanes<std::uint64_t, Width>& grid_bits) {
    const Numbers& numbers = numbers_[own_number_];
    const Numbers& above = numbers_[number_above_];
    Traits* const own = traits_ + own_traits_;
    copy(traits_[Model::kGridTrait], own[kGrain]);
    each_lane<Width>([&](std::size_t lane) { own[kOutcome][lane] = outcome_of(symbols[lane]); });
    if (model_.level_asked) {
      each_lane<Width>([&](std::size_t lane) {
        own[kLevel][lane] = level_of(bits::magnitude_of(numbers[lane]) >> grid_bits[lane]);
      });
    }
    if (model_.change_asked) {
      each_lane<Width>([&](std::size_t lane) {
        const std::int64_t change = wrapping_subtract(numbers[lane], above[lane]);
        const std::uint64_t size = level_of(bits::magnitude_of(change) >> grid_bits[lane]);
        const auto negative = static_cast<std::uint64_t>(change >> 63U);
        own[kChange][lane] = 128 + (size ^ negative) - negative;
      });
    }
  }

  const Model& model_;
  LaneSheet<Width>& sheet_;
  std::ptrdiff_t own_number_;
  std::ptrdiff_t number_above_;
  Numbers* numbers_ = nullptr;
  Traits* traits_ = nullptr;

 private:
  /// Zero for no value, then an exact prediction, the shortcuts, and ever larger residuals.
  static std::uint8_t outcome_of(Symbol symbol) {
    const Symbol shortcut = 2 + std::min<Symbol>(symbol - Model::kFirstEcho, Model::kMaxEchoes);
    const Symbol size_class = static_cast<Symbol>(symbol - Model::kFirstResidual) / 2;
    const Symbol coarse = std::min<Symbol>(size_class, static_cast<Symbol>(size_class + kLoneMagnitudes) / 2);
    const Symbol residual = coarse == 0 ? 1 : 2 + Model::kMaxEchoes + coarse;
    const Symbol outcome = symbol < Model::kFirstResidual ? shortcut : residual;
    return static_cast<std::uint8_t>(symbol < Model::kFirstEcho ? 0 : outcome);
  }

  std::ptrdiff_t own_traits_;
  std::ptrdiff_t first_grid_trait_;
  std::size_t hint_count_;
  std::array<Guesser<Width>, kMaxHints> guessers_;
};

}  // namespace kestrel::page_codec
