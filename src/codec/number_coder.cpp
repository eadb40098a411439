#include "codec/number_coder.h"

namespace kestrel::codec {
namespace {

using Model = NumberModel;

/// The nearest step of the grid. For a negative number it may be the one above.
std::int64_t steps_near(std::int64_t number, std::int64_t grid) {
  return grid == 1 ? number : wrapping_add(number, grid / 2) / grid;
}

/// Zero for no value, then an exact prediction, the shortcuts, and ever larger residuals.
constexpr auto kOutcomes = [] {
  std::array<std::uint8_t, Model::kFirstResidual + kResidualSymbols> outcomes{};
  for (std::size_t symbol = Model::kFirstEcho; symbol < outcomes.size(); ++symbol) {
    const std::size_t echo = std::min<std::size_t>(symbol - Model::kFirstEcho, Model::kMaxEchoes);
    const std::size_t size_class = (symbol - Model::kFirstResidual) / 2;
    const std::size_t residual_outcome = size_class == 0 ? 1 : 2 + Model::kMaxEchoes + size_class;
    outcomes[symbol] =
        static_cast<std::uint8_t>(symbol < Model::kFirstResidual ? 2 + echo : residual_outcome);
  }
  return outcomes;
}();

}  // namespace

struct NumberCoder::Cell {
  [[nodiscard]] std::size_t grid() const { return traits[Model::kGridTrait]; }
  void regrid(std::size_t grid) const {
    traits[Model::kGridTrait] = static_cast<std::uint8_t>(grid);
    traits[Model::kRegriddedTrait] = 1;
  }

  std::int64_t* numbers;
  std::uint8_t* traits;
};

NumberCoder::NumberCoder(const NumberModel& model, Sheet& sheet)
    : model_(model),
      sheet_(sheet),
      own_number_(sheet.layout.number(model.column)),
      previous_number_(sheet.layout.number(model.column, 1)),
      own_traits_(sheet.layout.trait(model.column, 0)),
      first_grid_trait_(model.grid_leader ? sheet.layout.trait(*model.grid_leader, kGrain)
                                          : sheet.layout.trait(model.column, kGrain, 1)) {
  for (int row = -kRowsBack; row < 0; ++row) sheet.numbers(row)[own_number_] = model.seed;
  for (std::size_t hint = 0; hint < model.hints.size(); ++hint) {
    guessers_[hint] = Guesser(model.hints[hint], sheet.layout, model.column);
  }
}

inline NumberCoder::Cell NumberCoder::open(int row) {
  const Cell cell{sheet_.numbers(row), sheet_.traits(row)};
  const std::uint8_t grid = cell.traits[first_grid_trait_];
  cell.traits[Model::kGridTrait] = grid < model_.grids.size() ? grid : 0;
  cell.traits[Model::kRegriddedTrait] = 0;
  for (std::size_t hint = 0; hint < model_.hints.size(); ++hint) {
    const Guess guess = guessers_[hint].next(cell.numbers, row);
    cell.numbers[hint] = guess.number;
    cell.traits[Model::kFirstDoubtTrait + hint] = guess.doubt;
  }
  return cell;
}

inline void NumberCoder::close(const Cell& cell, std::int64_t number, std::size_t symbol) const {
  const unsigned grid_bits = width_of(model_.grids[cell.grid()]) - 1;
  const std::int64_t change = wrapping_subtract(number, cell.numbers[previous_number_]);
  const unsigned change_size = std::min(level_of(magnitude_of(change) >> grid_bits), 127U);
  const std::array<std::uint8_t, kCellTraits> traits = {
      kOutcomes[symbol], static_cast<std::uint8_t>(level_of(magnitude_of(number) >> grid_bits)),
      static_cast<std::uint8_t>(change < 0 ? 128 - change_size : 128 + change_size),
      static_cast<std::uint8_t>(cell.grid())};
  cell.numbers[own_number_] = number;
  std::memcpy(cell.traits + own_traits_, traits.data(), traits.size());
}

void NumberCoder::load(const Column& column) {
  std::int64_t number = model_.seed;
  for (int row = 0; row < sheet_.rows(); ++row) {
    const std::size_t slot = sheet_.slots[row];
    if (column.present[slot] != 0) number = column.numbers[slot];
    sheet_.numbers(row)[own_number_] = number;
    unsigned on_grids = 1;
    for (std::size_t grid = 1; grid < model_.grids.size(); ++grid) {
      on_grids |= (number % model_.grids[grid] == 0 ? 1U : 0U) << grid;
    }
    on_grids_[row] = static_cast<std::uint8_t>(on_grids);
  }
}

std::optional<Symbol> NumberCoder::shortcut(const Cell& cell, std::int64_t number) const {
  for (std::size_t echo = 0; echo < model_.echoes.size(); ++echo) {
    if (cell.numbers[model_.echoes[echo]] == number) return Model::kFirstEcho + echo;
  }
  const auto favourite = std::ranges::lower_bound(model_.favourites, number);
  if (favourite == model_.favourites.end() || *favourite != number) return std::nullopt;
  return Model::kFirstFavourite + (favourite - model_.favourites.begin());
}

std::size_t NumberCoder::best_grid(int row, std::size_t current) const {
  const bool fits = (on_grids_[row] >> current & 1U) != 0;
  if (fits && model_.grid_run == 0) return current;
  unsigned shared = on_grids_[row];
  const int end = std::min(sheet_.rows(), row + static_cast<int>(model_.grid_run));
  for (int later = row + 1; later < end; ++later) shared &= on_grids_[later];
  const std::size_t coarsest = width_of(shared) - 1;
  return fits ? std::max(current, coarsest) : coarsest;
}

Symbol NumberCoder::encode_number(SymbolWriter& out, const Cell& cell, int row) {
  const std::int64_t number = cell.numbers[own_number_];
  const std::optional<Symbol> short_symbol = shortcut(cell, number);
  if (const std::size_t grid = best_grid(row, cell.grid()); grid != cell.grid() && !short_symbol) {
    out.put(model_.tree, cell.traits, Model::kFirstRegrid + grid);
    cell.regrid(grid);
  }
  const std::int64_t grid = model_.grids[cell.grid()];
  const bool on_grid = (on_grids_[row] >> cell.grid() & 1U) != 0;
  const std::int64_t steps = grid == 1 ? number : number / grid;
  const auto spell = [&](std::size_t choice) {
    const std::int64_t residual =
        wrapping_subtract(steps, steps_near(model_.predictors[choice](cell.numbers), grid));
    if (short_symbol && (residual != 0 || !on_grid)) return Spelling{*short_symbol};
    return spell_residual(residual, Model::kFirstResidual);
  };
  return out.choose(model_.tree, cell.traits, spell).symbol;
}

void NumberCoder::encode(SymbolWriter& out, const Column& column, int begin, int end) {
  if (begin == 0) load(column);
  for (int row = begin; row < end; ++row) {
    const Cell cell = open(row);
    const bool present = column.present[sheet_.slots[row]] != 0;
    if (!present) out.put(model_.tree, cell.traits, Model::kAbsent);
    close(cell, cell.numbers[own_number_], present ? encode_number(out, cell, row) : Model::kAbsent);
  }
}

inline std::int64_t NumberCoder::resolve_shortcut(const Cell& cell, std::size_t symbol) const {
  if (symbol == Model::kAbsent) return cell.numbers[previous_number_];
  if (symbol - Model::kFirstEcho < model_.echoes.size()) {
    return cell.numbers[model_.echoes[symbol - Model::kFirstEcho]];
  }
  if (symbol - Model::kFirstFavourite >= model_.favourites.size())
    throw FormatError("a number is misspelled");
  return model_.favourites[symbol - Model::kFirstFavourite];
}

void NumberCoder::decode(SymbolReader& in, int begin, int end) {
  for (int row = begin; row < end; ++row) {
    const Cell cell = open(row);
    const ContextTree::Leaf* leaf = &model_.tree.find(cell.traits);
    std::size_t symbol = in.get(model_.tree, *leaf);
    if (symbol - Model::kFirstRegrid < model_.grids.size()) {
      cell.regrid(symbol - Model::kFirstRegrid);
      leaf = &model_.tree.find(cell.traits);
      symbol = in.get(model_.tree, *leaf);
    }
    if (symbol - Model::kFirstResidual < kResidualSymbols) {
      const std::int64_t grid = model_.grids[cell.grid()];
      const std::int64_t predicted = steps_near(model_.predictors[leaf->choice](cell.numbers), grid);
      const std::uint64_t steps =
          wrapping_add(predicted, read_residual(symbol - Model::kFirstResidual, in.plain));
      close(cell, static_cast<std::int64_t>(steps * grid), symbol);
    } else {
      close(cell, resolve_shortcut(cell, symbol), symbol);
    }
  }
}

void NumberCoder::store(Column& column, int rows) const {
  const Layout layout = sheet_.layout;
  const std::int64_t* number = sheet_.numbers(0) + own_number_;
  const std::uint8_t* outcome = sheet_.traits(0) + own_traits_ + kOutcome;
  std::uint8_t* const present = column.present.data();
  std::int64_t* const numbers = column.numbers.data();
  std::size_t row = 0;
  for (const std::uint8_t slot : std::span(sheet_.slots).first(rows)) {
    const std::uint8_t has_value = outcome[row * layout.traits_per_row()] != 0 ? 1 : 0;
    present[slot] = has_value;
    numbers[slot] = number[row++ * layout.numbers_per_row()] * has_value;
  }
}

}  // namespace kestrel::codec
