// Encodes one column of numbers down a segment in each lane.
#pragma once

#include "format/bits/search.h"
#include "format/page_codec/grid_survey.h"
#include "format/page_codec/number_cursor.h"
#include "format/page_codec/segment.h"
#include "format/page_codec/share_index.h"
#include "format/page_codec/symbol_packer.h"

namespace kestrel::page_codec {

template <typename Engine>
class NumberEncoder : NumberCursor<Engine> {
  static constexpr std::size_t kWidth = Engine::kWidth;
  using Cursor = NumberCursor<Engine>;
  using Cursor::model_;
  using Cursor::numbers_;
  using Cursor::sheet_;
  using Cursor::traits_;
  using Model = NumberModel;
  using Numbers = Lanes<std::int64_t, kWidth>;
  using Flags = Lanes<std::uint8_t, kWidth>;
  using Set = LaneSet<kWidth>;

 public:
  NumberEncoder(const Model& model, LaneSheet<kWidth>& sheet) : Cursor(model, sheet) {
    fill(inverses_, 1);
    fill(most_steps_, UINT64_MAX);
    fill(better_grids_, grids_better_than(0));
  }

  /// Comes after every column that the model refers to. With one lane, `out` gets every step. With more, each
  /// row's last steps go to `endings`, and the model's tree needs an index.
  void encode(SymbolWriter& out, const LaneSegments<kWidth>& segments, const ShareIndex* index = nullptr,
              LaneSteps<kWidth>* endings = nullptr) {
    Engine::run([&] {
      load(segments);
      survey_.survey(model_, sheet_);
      for (int row = 0; row < sheet_.rows(); ++row) {
        const Set lanes = segments.lanes_at(row);
        this->open(row);
        find_shortcuts(row);
        choose_grids(out, row, lanes);
        if constexpr (kWidth == 1) {
          write_alone(out, row);
        } else {
          write_side_by_side(out, row, lanes, *index, endings[row]);
        }
        this->close(symbols_);
        out.end_cell();
      }
    });
  }

 private:
  /// In `shortcuts_`, for a number that takes a residual.
  static constexpr Symbol kNoShortcut = Model::kFirstResidual;
  /// Up to so many, it is quicker to compare every lane with each.
  static constexpr std::size_t kFewFavourites = kWidth == 1 ? 1 : 12;

  [[nodiscard]] const Numbers& numbers() const { return numbers_[this->own_number_]; }

  void load(const LaneSegments<kWidth>& segments) {
    std::array<const std::int64_t*, kWidth> numbers{};
    std::array<const std::uint8_t*, kWidth> present{};
    for (const std::size_t lane : segments.lanes_at(0)) {
      const Column& column = segments.column(model_.column, lane);
      numbers[lane] = column.numbers.data();
      present[lane] = column.present.data();
      prefetch_rows(column, segments.slots(lane));
    }
    for (int row = 0; row < sheet_.rows(); ++row) {
      Numbers& cells = sheet_.numbers(row)[this->own_number_];
      const Numbers& above = sheet_.numbers(row)[this->number_above_];
      Flags& flags = present_[row];
      fill(flags, 0);
      for (const std::size_t lane : segments.lanes_at(row)) {
        const std::size_t slot = segments.slot(row, lane);
        cells[lane] = numbers[lane][slot];
        flags[lane] = present[lane][slot];
      }
      each_lane<kWidth>([&](std::size_t lane) {
        const std::int64_t given = cells[lane];
        const std::int64_t repeated = above[lane];
        cells[lane] = flags[lane] != 0 ? given : repeated;
      });
    }
  }

  /// The first echo comes before the others, and those before the favourites.
  void find_shortcuts(int row) {
    const Numbers& own = numbers();
    const auto offer = [&](Symbol symbol, const auto& matches) {
      each_lane<kWidth>([&](std::size_t lane) {
        const Symbol other = shortcuts_[lane];
        shortcuts_[lane] = matches(lane) ? symbol : other;
      });
    };
    fill(shortcuts_, kNoShortcut);
    const std::span<const std::int64_t> favourites = model_.favourites;
    if (favourites.size() > kFewFavourites) {
      for (std::size_t lane = 0; lane < kWidth; ++lane) {
        const std::size_t place = bits::last_not_above(favourites, own[lane]);
        const auto found = static_cast<Symbol>(favourites[place] == own[lane]);
        shortcuts_[lane] -= (kNoShortcut - Model::kFirstFavourite - place) & -found;
      }
    } else {
      for (Symbol symbol = Model::kFirstFavourite; const std::int64_t favourite : favourites)
        offer(symbol++, [&](std::size_t lane) { return own[lane] == favourite; });
    }
    for (std::size_t echo = model_.echoes.size(); echo-- > 0;) {
      const Numbers& source = numbers_[model_.echoes[echo]];
      offer(Model::kFirstEcho + echo, [&](std::size_t lane) { return own[lane] == source[lane]; });
    }
    offer(Model::kAbsent, [&](std::size_t lane) { return present_[row][lane] == 0; });
  }

  /// A bit for each grid that is worth leaving one for, if the coming rows lie on it.
  [[nodiscard]] std::uint8_t grids_better_than(std::size_t grid) const {
    if (grid >= model_.grids.size()) return grid == Model::kMaxGrids ? 0 : 1;
    return model_.grid_run == 0 ? 0 : static_cast<std::uint8_t>(~1U << grid);
  }

  [[nodiscard]] bits::Grid grid_at(std::size_t index, std::size_t lane) const {
    if (index < model_.grids.size()) return model_.grids[index];
    return index == Model::kMaxGrids ? own_grids_[lane] : kFinest;
  }

  void hold_grid(std::size_t lane) {
    const std::size_t index = traits_[Model::kGridTrait][lane];
    const bits::Grid grid = grid_at(index, lane);
    this->hold_step(grid.step(), lane);
    twos_[lane] = grid.twos();
    inverses_[lane] = grid.inverse();
    most_steps_[lane] = grid.most_steps();
    better_grids_[lane] = grids_better_than(index);
  }

  [[nodiscard]] bool is_on_grid(std::size_t lane) const {
    return bits::Grid::holds(numbers()[lane], twos_[lane], inverses_[lane], most_steps_[lane]);
  }

  void choose_grids(SymbolWriter& out, int row, Set lanes) {
    for (const std::size_t lane : lanes.where([&](std::size_t at) { return this->has_moved(at); }))
      hold_grid(lane);
    each_lane<kWidth>([&](std::size_t lane) { on_grid_[lane] = is_on_grid(lane) ? 1 : 0; });
    const bool seeks_own = model_.own_grids;
    for (const std::size_t lane : lanes.where([&](std::size_t at) {
           const bool has_better = (survey_.shared_grids(row, at) & better_grids_[at]) != 0;
           return both(shortcuts_[at] == kNoShortcut,
                       either(seeks_own, either(on_grid_[at] == 0, has_better)));
         }))
      choose_grid(out, row, lane);
  }

  [[nodiscard]] std::size_t best_grid(int row, std::size_t lane) const {
    const std::size_t current = traits_[Model::kGridTrait][lane];
    const std::uint8_t shared = survey_.shared_grids(row, lane);
    if (on_grid_[lane] != 0 && (shared & better_grids_[lane]) == 0) return current;
    return current >= model_.grids.size() && model_.grid_run == 0 ? 0 : bits::width_of(shared) - 1;
  }

  void choose_grid(SymbolWriter& out, int row, std::size_t lane) {
    std::size_t grid = best_grid(row, lane);
    const std::int64_t step = model_.own_grids ? survey_.own_step(row, lane, grid_at(grid, lane).step()) : 0;
    if (step == 0 && grid == traits_[Model::kGridTrait][lane]) return;
    if (step != 0) grid = Model::kMaxGrids;
    if constexpr (kWidth == 1) {
      out.put(model_.tree, traits_, Model::kFirstRegrid + grid);
    } else {
      out.turn_to(lane);
      out.spell_symbol(model_.tree, model_.tree.find(traits_, lane), Model::kFirstRegrid + grid);
    }
    if (step != 0) {
      const unsigned bit_count = bits::width_of(step) - 1;
      out.bits(bit_count, Cursor::kStepWidthBits);
      out.bits(bits::low_bits(step, bit_count), bit_count);
      own_grids_[lane] = bits::Grid(step);
    }
    this->regrid(grid, lane);
    hold_grid(lane);
    on_grid_[lane] = 1;
  }

  /// Sets `symbols_` and the plain bits. A shortcut gives way only to an exact prediction.
  void spell(const Flags& choices, int row, Set lanes, LaneSteps<kWidth>& steps) {
    Numbers residuals{};
    this->predict(choices, lanes, residuals);
    const Numbers& own = numbers();
    each_lane<kWidth>([&](std::size_t lane) {
      residuals[lane] =
          wrapping_subtract(bits::Grid::steps_to(own[lane], twos_[lane], inverses_[lane]), residuals[lane]);
    });
    spell_residuals(residuals, Model::kFirstResidual, symbols_, steps.bit_counts, steps.bits);
    const Flags& present = present_[row];
    each_lane<kWidth>([&](std::size_t lane) {
      const Symbol shortcut = shortcuts_[lane];
      const Symbol symbol = symbols_[lane];
      const bool exact = both(symbol == Model::kFirstResidual, (on_grid_[lane] & present[lane]) != 0);
      const auto spelled = static_cast<Symbol>(-static_cast<int>(either(shortcut == kNoShortcut, exact)));
      symbols_[lane] = shortcut ^ ((shortcut ^ symbol) & spelled);
      steps.bit_counts[lane] &= spelled;
    });
  }

  void write_alone(SymbolWriter& out, int row) {
    symbols_[0] = out.choose(model_.tree, traits_,
                             [&](std::size_t choice) {
                               LaneSteps<1> steps;
                               spell({{static_cast<std::uint8_t>(choice)}}, row, Set::first(1), steps);
                               return Spelling{symbols_[0], steps.bit_counts[0], steps.bits[0]};
                             })
                      .symbol;
  }

  void write_side_by_side(SymbolWriter& out, int row, Set lanes, const ShareIndex& index,
                          LaneSteps<kWidth>& steps) {
    constexpr std::uint32_t kNoShare = Share{Share::kCertainZero}.bounds();
    Flags places;
    model_.tree.find_all(traits_, places);
    const ContextTree::Leaf* const leaves = model_.tree.leaves.data();
    Flags choices{};
    if (model_.predictors.size() > 1) {
      for (std::size_t lane = 0; lane < kWidth; ++lane) choices[lane] = leaves[places[lane]].choice;
    }
    spell(choices, row, lanes, steps);
    index.find(places, symbols_, steps.shares);
    for (const std::size_t lane : Set::first(kWidth) - lanes) steps.shares[lane] = kNoShare;
    for (const std::size_t lane :
         lanes.where([&](auto at) { return steps.shares[at] == ShareIndex::kNone; })) {
      out.turn_to(lane);
      out.spell_symbol(model_.tree, leaves[places[lane]], symbols_[lane]);
      steps.shares[lane] = kNoShare;
    }
  }

  static constexpr bits::Grid kFinest{};

  GridSurvey<kWidth> survey_;
  std::array<Flags, kSlotsPerPage> present_;
  std::array<bits::Grid, kWidth> own_grids_;  ///< The one that each segment stated last.

  // The grid that each lane holds.
  Lanes<std::uint64_t, kWidth> twos_{};
  Lanes<std::uint64_t, kWidth> inverses_;
  Lanes<std::uint64_t, kWidth> most_steps_;
  Flags better_grids_;

  // The present row.
  Lanes<Symbol, kWidth> shortcuts_;
  Flags on_grid_;
  Lanes<Symbol, kWidth> symbols_;
};

}  // namespace kestrel::page_codec
