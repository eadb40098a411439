// Looks down a column of numbers, in each lane, for the grids that its coming rows lie on.
#pragma once

#include <numeric>

#include "format/page_codec/number_model.h"

namespace kestrel::page_codec {

template <std::size_t Width>
class GridSurvey {
 public:
  /// The column's numbers must be in the sheet.
  void survey(const NumberModel& model, LaneSheet<Width>& sheet) {
    top_ = sheet.numbers(0) + sheet.layout.number(model.column);
    stride_ = sheet.layout.numbers_per_row();
    rows_ = sheet.rows();
    for (int row = 0; row < rows_; ++row) {
      Grids& grids = shared_[row];
      const Numbers& numbers = at(row);
      fill(grids, 1);
      for (std::size_t index = 1; index < model.grids.size(); ++index) {
        const bits::Grid grid = model.grids[index];
        const auto bit = static_cast<std::uint8_t>(1U << index);
        each_lane<Width>([&](std::size_t lane) { grids[lane] |= grid.holds(numbers[lane]) ? bit : 0; });
      }
    }
    const auto run = static_cast<int>(model.grids.size() > 1 ? model.grid_run : 0);
    for (int row = 0; row < rows_; ++row) {
      for (int later = row + 1; later < std::min(rows_, row + run); ++later)
        each_lane<Width>([&](std::size_t lane) { shared_[row][lane] &= shared_[later][lane]; });
    }
  }

  /// A bit for each of the model's grids that holds the run of rows from this one.
  [[nodiscard]] std::uint8_t shared_grids(int row, std::size_t lane) const { return shared_[row][lane]; }

  /// A step that saves more on the coming rows, beside the `rival` step, than it costs to state. Or else
  /// zero.
  [[nodiscard]] std::int64_t own_step(int row, std::size_t lane, std::int64_t rival) const {
    std::uint64_t divisor = 0;
    std::uint64_t best = 0;
    int best_saving = kLeastSaving;
    for (int later = row, numbers = 0; later < std::min(rows_, row + kOwnGridRows); ++later) {
      const std::int64_t number = at(later)[lane];
      if (number == 0 || (later > row && number == at(later - 1)[lane])) continue;
      divisor = std::gcd(divisor, bits::magnitude_of(number));
      if (divisor > INT64_MAX || divisor / 2 < static_cast<std::uint64_t>(rival)) break;
      const auto width = static_cast<int>(bits::width_of(divisor));
      const int saving = ++numbers * (width - static_cast<int>(bits::width_of(rival))) - width;
      if (numbers > 2 && saving > best_saving) std::tie(best, best_saving) = std::pair(divisor, saving);
    }
    return static_cast<std::int64_t>(best);
  }

 private:
  using Numbers = Lanes<std::int64_t, Width>;
  using Grids = Lanes<std::uint8_t, Width>;

  /// How far it looks ahead for a grid of the segment's own.
  static constexpr int kOwnGridRows = 48;
  /// In bits.
  static constexpr int kLeastSaving = 18;

  [[nodiscard]] const Numbers& at(int row) const { return top_[row * stride_]; }

  const Numbers* top_ = nullptr;
  std::ptrdiff_t stride_ = 0;
  int rows_ = 0;
  std::array<Grids, kSlotsPerPage> shared_;
};

}  // namespace kestrel::page_codec
