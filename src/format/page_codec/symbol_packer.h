// Turns steps into an rANS stream in each lane. It takes them last first, so that a reader gets them in
// order.
#pragma once

#include <numeric>
#include <ranges>

#include "format/page_codec/engine.h"
#include "format/page_codec/symbol_stream.h"

namespace kestrel::page_codec {

/// How most cells end: with one symbol's share, and then plain bits.
template <std::size_t Width>
struct LaneSteps {
  Lanes<std::uint32_t, Width> shares;  ///< As Share::bounds.
  Lanes<std::uint8_t, Width> bit_counts;
  Lanes<std::uint64_t, Width> bits;  ///< Anything, where there are none.
};

template <typename Engine>
class SymbolPacker {
  static constexpr std::size_t kWidth = Engine::kWidth;
  /// A share, and two words of plain bits.
  static constexpr std::size_t kMostWordsInEnding = 3;

 public:
  /// `ending_of` takes a cell's number, and gives what follows its single steps, or else null.
  template <typename EndingOf>
  void pack(const SymbolWriter& singles, std::size_t columns, const EndingOf& ending_of) {
    start(singles);
    const std::size_t rows = singles.cell_count() / columns;
    Engine::run([&] {
      for (std::size_t row = rows; row-- > 0;) {
        for (std::size_t column = columns; column-- > 0;) {
          if (const LaneSteps<kWidth>* ending = ending_of(column * rows + row)) {
            add_bits(*ending);
            add_shares(*ending);
          }
          for (const Step step : std::views::reverse(singles.steps_of(column * rows + row))) add(step);
        }
      }
    });
  }

  /// The words come first, and then the state without its leading zero bytes. If there are words, it takes
  /// five to eight bytes, so the total length tells how many.
  [[nodiscard]] Bytes stream(std::size_t lane) const {
    std::memcpy(ends_[lane], &states_[lane], sizeof states_[lane]);
    return {reinterpret_cast<const std::uint8_t*>(firsts_[lane]),
            reinterpret_cast<const std::uint8_t*>(ends_[lane]) + (bits::width_of(states_[lane]) + 7) / 8};
  }

 private:
  /// Each lane has room for a word from every step, a spare one, and its last state.
  void start(const SymbolWriter& singles) {
    constexpr std::size_t kStateWords = 2;
    Lanes<std::size_t, kWidth> room;
    if constexpr (kWidth == 1) {
      room[0] = singles.steps().size() + 1 + kStateWords;
    } else {
      fill(room, kMostWordsInEnding * singles.cell_count() + 1 + kStateWords);
      for (const Step step : singles.steps()) ++room[step.lane];
    }
    words_.make_room(std::reduce(room.begin(), room.end()));
    std::uint32_t* next = words_.data();
    for (std::size_t lane = 0; lane < kWidth; ++lane) {
      next += room[lane];
      firsts_[lane] = ends_[lane] = next - kStateWords;
    }
    fill(states_, 0);
  }

  void add(Step step) {
    const std::size_t lane = kWidth == 1 ? 0 : step.lane;
    std::uint64_t state = states_[lane];
    const std::size_t due = state >> (64 - step.precision) >= step.size ? 1 : 0;
    firsts_[lane][-1] = static_cast<std::uint32_t>(state);
    firsts_[lane] -= due;
    state >>= kWordBits * due;
    states_[lane] = (state / step.size << step.precision) + state % step.size + step.start;
  }

  /// Takes a word from each state that `is_full` picks.
  template <typename IsFull>
  void make_way(const IsFull& is_full) {
    Lanes<std::uint32_t, kWidth> words;
    const auto full = LaneSet<kWidth>::first(kWidth).where([&](std::size_t lane) {
      const std::uint64_t state = states_[lane];
      const bool due = is_full(state, lane);
      words[lane] = static_cast<std::uint32_t>(state);
      states_[lane] = due ? state >> kWordBits : state;
      return due;
    });
    for (const std::size_t lane : full) *--firsts_[lane] = words[lane];
  }

  void add_bits(const LaneSteps<kWidth>& steps) {
    std::uint8_t most = 0;
    each_lane<kWidth>([&](std::size_t lane) { most = std::max(most, steps.bit_counts[lane]); });
    for (std::uint64_t words = (most + kWordBits - 1) / kWordBits; words-- > 0;) {
      const auto below = static_cast<std::uint8_t>(words * kWordBits);
      Lanes<std::uint64_t, kWidth> counts;
      each_lane<kWidth>([&](std::size_t lane) {
        counts[lane] = std::min<std::uint8_t>(std::max(steps.bit_counts[lane], below) - below, kWordBits);
      });
      make_way(
          [&](std::uint64_t state, std::size_t lane) { return state >> 1U >> (63 - counts[lane]) != 0; });
      each_lane<kWidth>([&](std::size_t lane) {
        const std::uint64_t plain = steps.bits[lane] >> words * kWordBits;
        const std::uint64_t count = counts[lane];
        states_[lane] = ((states_[lane] - (plain >> count)) << count) + plain;
      });
    }
  }

  void add_shares(const LaneSteps<kWidth>& steps) {
    const auto start = [&](std::size_t lane) -> std::uint64_t { return steps.shares[lane] & UINT16_MAX; };
    const auto size = [&](std::size_t lane) { return (steps.shares[lane] >> 16U) - start(lane); };
    make_way([&](std::uint64_t state, std::size_t lane) {
      return state >> (64 - kProbabilityBits) >= size(lane);
    });
    each_lane<kWidth>([&](std::size_t lane) {
      const std::uint64_t state = states_[lane];
      states_[lane] = state + quotient(state, size(lane)) * (kCertainty - size(lane)) + start(lane);
    });
  }

  /// It is below 2 ^ 49, so doubles miss it by under an eighth, and rounding gives it or the one above.
  static std::uint64_t quotient(std::uint64_t state, std::uint64_t size) {
    if constexpr (!Engine::kMultiplies) return state / size;
    const double ratio = static_cast<double>(state) / static_cast<double>(size);
    // NOLINTNEXTLINE(bugprone-incorrect-roundings): it is positive, and lround would not become a vector
    const auto near = static_cast<std::uint64_t>(ratio + 0.5);
    return near - ((state - near * size) >> 63U);
  }

  Lanes<std::uint64_t, kWidth> states_{};
  Lanes<std::uint32_t*, kWidth> firsts_{};  ///< Each lane's words grow downwards.
  Lanes<std::uint32_t*, kWidth> ends_{};
  Scratch<std::uint32_t> words_;
};

}  // namespace kestrel::page_codec
