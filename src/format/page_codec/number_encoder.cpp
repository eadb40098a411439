#include "format/page_codec/number_encoder.h"

#include <numeric>

namespace kestrel::page_codec {
namespace {

/// How far the encoder looks ahead for a grid of the page's own.
constexpr int kOwnGridRows = 48;

}  // namespace

constexpr NumberEncoder::Grids NumberEncoder::kFinestGrids = [] {
  return std::apply([](auto... zeros) { return Grids{bits::Grid(zeros + 1)...}; },
                    std::array<int, Model::kMaxGrids + 1>{});
}();

NumberEncoder::NumberEncoder(const NumberModel& model, Sheet& sheet)
    : NumberCursor(model, sheet), slots_(sheet.slots) {
  std::ranges::copy(model.grids, grids_.begin());
}

/// The symbol of an echo or a favourite that is this row's number, or else kAbsent.
inline Symbol NumberEncoder::find_shortcut() const {
  for (std::size_t echo = 0; echo < model_.echoes.size(); ++echo) {
    if (numbers_[model_.echoes[echo]][0] == number()) return Model::kFirstEcho + echo;
  }
  const std::span<const std::int64_t> favourites = model_.favourites;
  if (favourites.empty()) return Model::kAbsent;
  const std::size_t place = bits::last_not_above(favourites, number());
  return favourites[place] == number() ? Model::kFirstFavourite + place : Model::kAbsent;
}

void NumberEncoder::load(const Column& column) {
  const std::span<const bits::Grid> grids = model_.grids;
  Numbers* cell = sheet_.numbers(0) + own_number_;
  const std::size_t stride = sheet_.layout.numbers_per_row();
  std::int64_t number = model_.seed;
  for (std::size_t row = 0; const std::uint8_t slot : slots_) {
    const std::int64_t given = column.numbers[slot];
    number = column.present[slot] != 0 ? given : number;
    unsigned on_grids = 1;
    for (std::size_t grid = 1; grid < grids.size(); ++grid)
      on_grids |= static_cast<unsigned>(grids[grid].holds(number)) << grid;
    cell[row * stride][0] = number;
    on_grids_[row++] = static_cast<std::uint8_t>(on_grids);
  }
}

inline std::size_t NumberEncoder::best_grid(int row, std::size_t current) const {
  const bool fits = (on_grids_[row] >> current & 1U) != 0;
  if (fits && (model_.grid_run == 0 || on_grids_[row] >> current == 1)) return current;
  unsigned shared = on_grids_[row];
  const int end = std::min(sheet_.rows(), row + static_cast<int>(model_.grid_run));
  for (int later = row + 1; later < end; ++later) shared &= on_grids_[later];
  const std::size_t coarsest = bits::width_of(shared) - 1;
  return fits ? std::max(current, coarsest) : coarsest;
}

/// A step that saves more on the coming rows, beside the `rival` step, than it costs to state. Or else zero.
std::int64_t NumberEncoder::own_step(int row, std::int64_t rival) const {
  std::uint64_t divisor = 0;
  std::uint64_t best = 0;
  int best_saving = kStepWidthBits * 3;
  for (int later = row, numbers = 0; later < std::min(sheet_.rows(), row + kOwnGridRows); ++later) {
    const std::int64_t number = sheet_.numbers(later)[own_number_][0];
    if (number == 0 || (later > row && number == sheet_.numbers(later - 1)[own_number_][0])) continue;
    divisor = std::gcd(divisor, bits::magnitude_of(number));
    if (divisor > INT64_MAX || divisor / 2 < static_cast<std::uint64_t>(rival)) break;
    const auto width = static_cast<int>(bits::width_of(divisor));
    const int saving = ++numbers * (width - static_cast<int>(bits::width_of(rival))) - width;
    if (numbers > 2 && saving > best_saving) std::tie(best, best_saving) = std::pair(divisor, saving);
  }
  return static_cast<std::int64_t>(best);
}

inline void NumberEncoder::choose_grid(SymbolWriter& out, int row) {
  std::size_t grid = grid_index();
  if (grid != Model::kMaxGrids || !grids_[grid].holds(number()))
    grid = best_grid(row, grid < model_.grids.size() ? grid : 0);
  if (const std::int64_t step = model_.own_grids ? own_step(row, grids_[grid].step()) : 0; step != 0) {
    out.put(model_.tree, traits_, Model::kOwnGrid);
    const unsigned bit_count = bits::width_of(step) - 1;
    out.bits(bit_count, kStepWidthBits);
    out.bits(bits::low_bits(step, bit_count), bit_count);
    grids_.back() = bits::Grid(step);
    regrid(Model::kMaxGrids, 0);
  } else if (grid != grid_index()) {
    out.put(model_.tree, traits_, Model::kFirstRegrid + grid);
    regrid(grid, 0);
  }
}

inline Symbol NumberEncoder::encode_number(SymbolWriter& out, int row) {
  const Symbol shortcut = find_shortcut();
  if (shortcut == Model::kAbsent) choose_grid(out, row);
  const bits::Grid& grid = grids_[grid_index()];
  const bool on_grid = grid.holds(number());
  const std::int64_t steps = grid.steps_to(number());
  const auto spell = [&](std::size_t choice) {
    const std::int64_t residual =
        wrapping_subtract(steps, bits::steps_near(model_.predictors[choice](numbers_), grid.step()));
    if (shortcut != Model::kAbsent && (residual != 0 || !on_grid)) return Spelling{shortcut};
    return spell_residual(residual, Model::kFirstResidual);
  };
  return out.choose(model_.tree, traits_, spell).symbol;
}

[[gnu::flatten]] void NumberEncoder::encode(SymbolWriter& out, const Column& column) {
  load(column);
  for (int row = 0; row < sheet_.rows(); ++row) {
    open(row);
    const bool present = column.present[slots_[row]] != 0;
    if (!present) out.put(model_.tree, traits_, Model::kAbsent);
    const Symbol symbol = present ? encode_number(out, row) : Model::kAbsent;
    close({{symbol}}, {{grids_[grid_index()].bits()}});
    out.end_cell();
  }
}

}  // namespace kestrel::page_codec
