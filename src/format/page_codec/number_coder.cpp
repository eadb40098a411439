#include "format/page_codec/number_coder.h"

#include <numeric>

namespace kestrel::page_codec {
namespace {

using Model = NumberModel;

/// A step is stated as the place of its highest bit, and the bits below that.
constexpr int kStepWidthBits = 6;
/// How far the encoder looks ahead for a grid of the page's own.
constexpr int kOwnGridRows = 48;

/// Zero for no value, then an exact prediction, the shortcuts, and ever larger residuals.
constexpr auto kOutcomes = [] {
  std::array<std::uint8_t, Model::kFirstResidual + kResidualSymbols> outcomes{};
  for (std::size_t symbol = Model::kFirstEcho; symbol < outcomes.size(); ++symbol) {
    const std::size_t echo = std::min<std::size_t>(symbol - Model::kFirstEcho, Model::kMaxEchoes);
    const std::size_t size_class = (symbol - Model::kFirstResidual) / 2;
    const std::size_t coarse = size_class < kLoneMagnitudes ? size_class : (size_class + kLoneMagnitudes) / 2;
    const std::size_t residual_outcome = coarse == 0 ? 1 : 2 + Model::kMaxEchoes + coarse;
    outcomes[symbol] =
        static_cast<std::uint8_t>(symbol < Model::kFirstResidual ? 2 + echo : residual_outcome);
  }
  return outcomes;
}();

}  // namespace

/// A place in the column. It copies what it needs of the model and the sheet, because a compiler must assume
/// that storing a trait may change anything in memory, but knows better about a local variable.
class NumberCoder::Cell {
 public:
  Cell(const NumberModel& model, const Grids& grids, Sheet& sheet, int row)
      : numbers(sheet.numbers(row)),
        traits(sheet.traits(row)),
        model_(model),
        layout_(sheet.layout),
        grids_(grids.data()),
        own_number_(layout_.number(model.column)),
        own_traits_(layout_.trait(model.column, 0)),
        first_grid_trait_(model.grid_leader ? layout_.trait(*model.grid_leader, kGrain)
                                            : layout_.trait(model.column, kGrain, 1)),
        level_asked_(model.level_asked),
        change_asked_(model.change_asked) {}

  [[nodiscard]] std::int64_t number(int back = 0) const {
    return numbers[own_number_ - back * layout_.numbers_per_row()];
  }
  [[nodiscard]] std::size_t grid_index() const { return grid_index_; }
  [[nodiscard]] const bits::Grid& grid() const { return grids_[grid_index_]; }
  static bool is_regrid(std::size_t symbol) { return symbol - Model::kFirstRegrid <= Model::kMaxGrids; }
  [[nodiscard]] std::int64_t predicted_steps(std::size_t choice) const {
    return grid().steps_near(model_.predictors[choice](numbers));
  }

  void open() { set_grid(traits[first_grid_trait_], false); }

  void set_grid(std::size_t index, bool regridded) {
    grid_index_ = index;
    traits[Model::kGridTrait] = static_cast<std::uint8_t>(index);
    traits[Model::kRegriddedTrait] = regridded ? 1 : 0;
  }

  /// Records the row, and moves to the next.
  void close(std::int64_t value, std::size_t symbol) {
    const unsigned grid_bits = grid().bits();
    std::uint8_t* const own = traits + own_traits_;
    own[kOutcome] = kOutcomes[symbol];
    own[kGrain] = static_cast<std::uint8_t>(grid_index_);
    if (level_asked_)
      own[kLevel] = static_cast<std::uint8_t>(level_of(bits::magnitude_of(value) >> grid_bits));
    if (change_asked_) {
      const std::int64_t change = wrapping_subtract(value, number(1));
      const unsigned size = std::min(level_of(bits::magnitude_of(change) >> grid_bits), 127U);
      own[kChange] = static_cast<std::uint8_t>(128 + size - (change < 0 ? 2 : 0) * size);
    }
    numbers[own_number_] = value;
    numbers += layout_.numbers_per_row();
    traits += layout_.traits_per_row();
  }

  /// The symbol of an echo or a favourite that is this row's number, or else kAbsent.
  [[nodiscard]] Symbol find_shortcut() const {
    for (std::size_t echo = 0; echo < model_.echoes.size(); ++echo) {
      if (numbers[model_.echoes[echo]] == number()) return Model::kFirstEcho + echo;
    }
    const std::span<const std::int64_t> favourites = model_.favourites;
    if (favourites.empty()) return Model::kAbsent;
    const std::size_t place = bits::last_not_above(favourites, number());
    return favourites[place] == number() ? Model::kFirstFavourite + place : Model::kAbsent;
  }

  [[nodiscard]] std::int64_t resolve_shortcut(std::size_t symbol) const {
    if (symbol == Model::kAbsent) return number(1);
    if (symbol - Model::kFirstEcho < model_.echoes.size())
      return numbers[model_.echoes[symbol - Model::kFirstEcho]];
    if (symbol - Model::kFirstFavourite >= model_.favourites.size())
      throw FormatError("a number is misspelled");
    return model_.favourites[symbol - Model::kFirstFavourite];
  }

  std::int64_t* numbers;
  std::uint8_t* traits;

 private:
  const NumberModel& model_;
  SheetShape layout_;
  const bits::Grid* grids_;
  std::ptrdiff_t own_number_;
  std::ptrdiff_t own_traits_;
  std::ptrdiff_t first_grid_trait_;
  bool level_asked_;
  bool change_asked_;
  std::size_t grid_index_ = 0;
};

constexpr NumberCoder::Grids NumberCoder::kFinestGrids = [] {
  return std::apply([](auto... zeros) { return Grids{bits::Grid(zeros + 1)...}; },
                    std::array<int, Model::kMaxGrids + 1>{});
}();

NumberCoder::NumberCoder(const NumberModel& model, Sheet& sheet)
    : model_(model), sheet_(sheet), hint_count_(model.hints.size()) {
  std::ranges::copy(model.grids, grids_.begin());
  for (int row = -kRowsBack; row < 0; ++row)
    sheet.numbers(row)[sheet.layout.number(model.column)] = model.seed;
  for (std::size_t hint = 0; hint < model.hints.size(); ++hint) {
    guessers_[hint] = Guesser(model.hints[hint], sheet.layout, model.column);
  }
}

inline void NumberCoder::guess(const Cell& cell, int row) {
  for (std::size_t hint = 0; hint < kMaxHints && hint < hint_count_; ++hint) {
    const Guess guess = guessers_[hint].next(cell.numbers, row);
    cell.numbers[hint] = guess.number;
    cell.traits[Model::kFirstDoubtTrait + hint] = guess.doubt;
  }
}

void NumberCoder::load(const Column& column) {
  const std::span<const bits::Grid> grids = model_.grids;
  std::int64_t* cell = sheet_.numbers(0) + sheet_.layout.number(model_.column);
  const std::size_t stride = sheet_.layout.numbers_per_row();
  std::int64_t number = model_.seed;
  for (std::size_t row = 0; const std::uint8_t slot : sheet_.slots) {
    const std::int64_t given = column.numbers[slot];
    number = column.present[slot] != 0 ? given : number;
    unsigned on_grids = 1;
    for (std::size_t grid = 1; grid < grids.size(); ++grid)
      on_grids |= static_cast<unsigned>(grids[grid].holds(number)) << grid;
    cell[row * stride] = number;
    on_grids_[row++] = static_cast<std::uint8_t>(on_grids);
  }
}

inline std::size_t NumberCoder::best_grid(int row, std::size_t current) const {
  const bool fits = (on_grids_[row] >> current & 1U) != 0;
  if (fits && (model_.grid_run == 0 || on_grids_[row] >> current == 1)) return current;
  unsigned shared = on_grids_[row];
  const int end = std::min(sheet_.rows(), row + static_cast<int>(model_.grid_run));
  for (int later = row + 1; later < end; ++later) shared &= on_grids_[later];
  const std::size_t coarsest = bits::width_of(shared) - 1;
  return fits ? std::max(current, coarsest) : coarsest;
}

/// A step that saves more on the coming rows, beside the `rival` step, than it costs to state. Or else zero.
std::int64_t NumberCoder::own_step(int row, std::int64_t rival) const {
  const int own = sheet_.layout.number(model_.column);
  std::uint64_t divisor = 0;
  std::uint64_t best = 0;
  int best_saving = kStepWidthBits * 3;
  for (int later = row, numbers = 0; later < std::min(sheet_.rows(), row + kOwnGridRows); ++later) {
    const std::int64_t number = sheet_.numbers(later)[own];
    if (number == 0 || (later > row && number == sheet_.numbers(later - 1)[own])) continue;
    divisor = std::gcd(divisor, bits::magnitude_of(number));
    if (divisor > INT64_MAX || divisor / 2 < static_cast<std::uint64_t>(rival)) break;
    const auto width = static_cast<int>(bits::width_of(divisor));
    const int saving = ++numbers * (width - static_cast<int>(bits::width_of(rival))) - width;
    if (numbers > 2 && saving > best_saving) std::tie(best, best_saving) = std::pair(divisor, saving);
  }
  return static_cast<std::int64_t>(best);
}

inline void NumberCoder::choose_grid(SymbolWriter& out, Cell& cell, int row) {
  std::size_t grid = cell.grid_index();
  if (grid != Model::kMaxGrids || !cell.grid().holds(cell.number()))
    grid = best_grid(row, grid < model_.grids.size() ? grid : 0);
  if (const std::int64_t step = model_.own_grids ? own_step(row, grids_[grid].step()) : 0; step != 0) {
    out.put(model_.tree, cell.traits, Model::kOwnGrid);
    const unsigned bit_count = bits::width_of(step) - 1;
    out.bits(bit_count, kStepWidthBits);
    out.bits(bits::low_bits(step, bit_count), bit_count);
    grids_.back() = bits::Grid(step);
    cell.set_grid(Model::kMaxGrids, true);
  } else if (grid != cell.grid_index()) {
    out.put(model_.tree, cell.traits, Model::kFirstRegrid + grid);
    cell.set_grid(grid, true);
  }
}

inline Symbol NumberCoder::encode_number(SymbolWriter& out, Cell& cell, int row) {
  const Symbol shortcut = cell.find_shortcut();
  if (shortcut == Model::kAbsent) choose_grid(out, cell, row);
  const bool on_grid = cell.grid().holds(cell.number());
  const std::int64_t steps = cell.grid().steps_to(cell.number());
  const auto spell = [&](std::size_t choice) {
    const std::int64_t residual = wrapping_subtract(steps, cell.predicted_steps(choice));
    if (shortcut != Model::kAbsent && (residual != 0 || !on_grid)) return Spelling{shortcut};
    return spell_residual(residual, Model::kFirstResidual);
  };
  return out.choose(model_.tree, cell.traits, spell).symbol;
}

[[gnu::flatten]] void NumberCoder::encode(SymbolWriter& out, const Column& column, int begin, int end) {
  if (begin == 0) load(column);
  Cell cell(model_, grids_, sheet_, begin);
  for (int row = begin; row < end; ++row) {
    cell.open();
    guess(cell, row);
    const bool present = column.present[sheet_.slots[row]] != 0;
    if (!present) out.put(model_.tree, cell.traits, Model::kAbsent);
    cell.close(cell.number(), present ? encode_number(out, cell, row) : Model::kAbsent);
  }
}

[[gnu::flatten]] void NumberCoder::decode(SymbolReader& in, int begin, int end) {
  const ContextTree& tree = model_.tree;
  SymbolReader symbols = in;
  Cell cell(model_, grids_, sheet_, begin);
  for (int row = begin; row < end; ++row) {
    cell.open();
    guess(cell, row);
    const ContextTree::Leaf* leaf = &tree.find(cell.traits);
    std::size_t symbol = symbols.get(tree, *leaf);
    if (Cell::is_regrid(symbol)) {
      if (symbol == Model::kOwnGrid) {
        const auto bit_count = static_cast<unsigned>(symbols.bits(kStepWidthBits) % 63);
        grids_.back() =
            bits::Grid(static_cast<std::int64_t>(std::uint64_t{1} << bit_count | symbols.bits(bit_count)));
      }
      cell.set_grid(symbol - Model::kFirstRegrid, true);
      leaf = &tree.find(cell.traits);
      symbol = symbols.get(tree, *leaf);
    }
    if (symbol - Model::kFirstResidual < kResidualSymbols) {
      const std::int64_t residual = read_residual(symbol - Model::kFirstResidual, symbols);
      cell.close(cell.grid().number_at(wrapping_add(cell.predicted_steps(leaf->choice), residual)), symbol);
    } else {
      cell.close(cell.resolve_shortcut(symbol), symbol);
    }
  }
  in = symbols;
}

void NumberCoder::store(Column& column, int begin, int end) const {
  for (int row = begin; row < end; ++row) {
    const std::size_t slot = sheet_.slots[row];
    if (slot >= column.size() || sheet_.traits(row)[sheet_.layout.trait(model_.column, kOutcome)] == 0)
      continue;
    column.numbers[slot] = sheet_.numbers(row)[sheet_.layout.number(model_.column)];
    column.present[slot] = 1;
  }
}

}  // namespace kestrel::page_codec
