// What was learned about one column of numbers.
#pragma once

#include <optional>

#include "format/bits/grid.h"
#include "format/page_codec/hint.h"
#include "format/page_codec/known_cells.h"
#include "format/page_codec/residual.h"

namespace kestrel::page_codec {

/// A weighted sum of numbers that are already known. All arithmetic wraps.
struct Predictor {
  struct Term {
    int offset = 0;  ///< From the start of the row's numbers.
    int weight = 0;

    bool operator==(const Term&) const = default;
  };

  template <std::size_t Width>
  [[nodiscard]] std::int64_t operator()(const Lanes<std::int64_t, Width>* numbers,
                                        std::size_t lane = 0) const {
    const auto product = [&](const Term& term) {
      return static_cast<std::uint64_t>(numbers[term.offset][lane]) * static_cast<std::uint64_t>(term.weight);
    };
    return static_cast<std::int64_t>(product(terms[0]) + product(terms[1]) + product(terms[2])) >> halvings;
  }

  std::array<Term, 3> terms;
  unsigned halvings = 0;
};

struct NumberModel {
  static constexpr std::size_t kMaxGrids = 8;
  static constexpr std::size_t kMaxEchoes = 3;
  static constexpr std::size_t kMaxPredictors = 12;
  static constexpr std::size_t kMaxFavourites = 200;

  // The symbols.
  static constexpr Symbol kAbsent = 0;
  static constexpr Symbol kFirstRegrid = 1;  ///< Changes the grid. Another symbol follows.
  /// Moves to a grid of the page's own. Its step follows, and then another symbol.
  static constexpr Symbol kOwnGrid = kFirstRegrid + kMaxGrids;
  static constexpr Symbol kFirstEcho = kOwnGrid + 1;
  static constexpr Symbol kFirstFavourite = kFirstEcho + kMaxEchoes;
  static constexpr Symbol kFirstResidual = kFirstFavourite + kMaxFavourites;  ///< In steps of the grid.

  // The local traits.
  static constexpr int kGridTrait = 0;
  static constexpr int kRegriddedTrait = 1;
  static constexpr int kFirstDoubtTrait = 2;
  [[nodiscard]] std::size_t local_traits() const { return kFirstDoubtTrait + hints.size(); }

  int column = 0;
  std::int64_t seed = 0;                           ///< Stands in the rows before the first.
  std::vector<bits::Grid> grids = {bits::Grid()};  ///< Ascending from 1.
  std::optional<int> grid_leader;  ///< The column whose grid is tried first, if not the row before's.
  std::size_t grid_run = 1;        ///< How many rows must lie on a coarser grid to move to it. 0: never.
  bool own_grids = false;  ///< Whether to look for grids that only a run of rows has, such as a lot size.
  std::vector<Hint> hints;
  std::vector<int> echoes;               ///< The offsets of numbers that this one often equals.
  std::vector<std::int64_t> favourites;  ///< Frequent numbers, ascending.
  std::vector<Predictor> predictors = {Predictor()};
  ContextTree tree;  ///< Its choices are the predictors.

  // A coder leaves out the traits that no tree asks about. These are not written.
  bool level_asked = true;
  bool change_asked = true;

  [[nodiscard]] std::size_t heap_bytes() const;
};

void write_model(Writer& out, const NumberModel& model);
/// Throws FormatError.
NumberModel read_number_model(Reader& in, const KnownCells& known);

}  // namespace kestrel::page_codec
