// Reads an rANS stream in each lane.
#pragma once

#include <ranges>

#include "format/page_codec/engine.h"
#include "format/page_codec/symbol_stream.h"

namespace kestrel::page_codec {

/// A stream gives symbols for ever, whatever its bytes.
template <typename Engine>
class SymbolReader {
  static constexpr std::size_t kWidth = Engine::kWidth;

 public:
  using Set = LaneSet<kWidth>;
  using Traits = Lanes<std::uint8_t, kWidth>;

  /// Throws FormatError.
  void open(std::size_t lane, ByteView bytes) {
    static constexpr std::array<std::uint8_t, 2 * kWordBytes> kNoWords{};
    const std::size_t size = bytes.size();
    const bool has_words = size > sizeof states_[lane];
    const ByteView last = bytes.last(has_words ? (size - 1) % kWordBytes + kWordBytes + 1 : size);
    std::uint64_t state = 0;
    if (has_words) {
      std::memcpy(&state, bytes.last(sizeof state).data(), sizeof state);
      state >>= 8 * (sizeof state - last.size());
    } else {
      for (const std::uint8_t byte : std::views::reverse(last)) state = state << 8U | byte;
    }
    // Such a lane would take a word in a step that it has no part in.
    if (has_words && state < kLeastState) throw FormatError("a segment begins with too small a state");
    states_[lane] = state;
    next_[lane] = has_words ? bytes.data() : kNoWords.data() + kWordBytes;
    ends_[lane] = has_words ? last.data() : kNoWords.data() + kWordBytes;
  }

  /// Reads into `symbols` and `choices`. The symbols of all other lanes become zero.
  void read(const ContextTree& tree, const Traits* traits, Set lanes) {
    if constexpr (kWidth == 1) {
      symbols[0] = read(tree, traits, 0);
    } else {
      Engine::run([&] { read_side_by_side(tree, traits, lanes); });
    }
  }

  /// Reads in one lane, and sets its choice.
  Symbol read(const ContextTree& tree, const Traits* traits, std::size_t lane) {
    const ContextTree::Leaf& leaf = tree.find(traits, lane);
    choices[lane] = leaf.choice;
    const Symbol symbol = take(leaf.table, lane);
    if (symbol != kEscape) [[likely]]
      return symbol;
    return escape(tree, lane);
  }

  /// Up to 64 plain bits in one lane.
  std::uint64_t bits(unsigned count, std::size_t lane) {
    if (count <= kWordBits) [[likely]]
      return few_bits(count, lane);
    const std::uint64_t low = few_bits(kWordBits, lane);
    return low | few_bits(count - kWordBits, lane) << kWordBits;
  }

  /// The same in every lane. A lane that takes any has just read a symbol.
  void bits(const Lanes<std::uint8_t, kWidth>& counts, Lanes<std::uint64_t, kWidth>& out) {
    if constexpr (kWidth == 1) {
      out[0] = bits(counts[0], 0);
      return;
    }
    std::uint8_t most = 0;
    each_lane<kWidth>([&](std::size_t lane) { most = std::max(most, counts[lane]); });
    fill(out, 0);
    for (std::uint8_t done = 0; done < most; done += kWordBits) {
      if (done != 0) {
        for (const std::size_t lane : Set::first(kWidth).where([&](auto at) { return counts[at] > done; }))
          fetch(lane);
      }
      const std::uint64_t shift = done;
      each_lane<kWidth>([&](std::size_t lane) {
        const std::uint8_t left = std::max(counts[lane], done) - done;
        const std::uint64_t count = std::min<std::uint8_t>(left, kWordBits);
        const std::uint64_t rest = states_[lane] >> count;
        out[lane] |= (states_[lane] - (rest << count)) << shift;
        refill(rest, lane);
      });
    }
  }

  void raw(std::span<char> out, std::size_t lane) {
    std::size_t at = 0;
    for (; at + kWordBytes <= out.size(); at += kWordBytes) {
      const auto word = static_cast<std::uint32_t>(few_bits(kWordBits, lane));
      std::memcpy(&out[at], &word, sizeof word);
    }
    for (std::uint64_t rest = few_bits(8 * (out.size() - at), lane); at < out.size(); rest >>= 8U)
      out[at++] = static_cast<char>(rest);
  }

  Lanes<Symbol, kWidth> symbols{};
  Lanes<std::uint8_t, kWidth> choices{};  ///< Of the leaves that the symbols came from.

 private:
  /// With fewer lanes at work, it is quicker to pass over the others.
  static constexpr std::size_t kFewLanes = kWidth / 8;

  void read_side_by_side(const ContextTree& tree, const Traits* traits, Set lanes) {
    if (lanes.size() <= kFewLanes) {
      fill(symbols, 0);
      for (const std::size_t lane : lanes) symbols[lane] = read(tree, traits, lane);
      return;
    }
    Lanes<std::uint8_t, kWidth> places;
    tree.find_all(traits, places);
    Lanes<std::uint64_t, kWidth> shares;
    fill(shares, Share::kCertainZero);
    const ContextTree::Leaf* const leaves = tree.leaves.data();
    for (const std::size_t lane : lanes) {
      const ContextTree::Leaf& leaf = leaves[places[lane]];
      choices[lane] = leaf.choice;
      shares[lane] = leaf.table.guess_share_at(states_[lane] % kCertainty).packed;
      fetch(lane);
    }
    for (const std::size_t lane :
         lanes.where([&](auto at) { return Share{shares[at]}.end() <= states_[at] % kCertainty; }))
      shares[lane] = leaves[places[lane]].table.share_at(states_[lane] % kCertainty).packed;
    Symbol all = 0;
    each_lane<kWidth>([&](std::size_t lane) { all |= symbols[lane] = advance({shares[lane]}, lane); });
    if ((all & kEscape) == 0) return;
    for (const std::size_t lane : lanes.where([&](auto at) { return symbols[at] == kEscape; }))
      symbols[lane] = escape(tree, lane);
  }

  [[gnu::noinline]] Symbol escape(const ContextTree& tree, std::size_t lane) {
    const Symbol symbol = take(tree.fallback, lane);
    return symbol != kEscape ? symbol : static_cast<Symbol>(few_bits(kSymbolBits, lane));
  }

  Symbol take(const SymbolTable& table, std::size_t lane) {
    fetch(lane);
    return advance(table.share_at(states_[lane] % kCertainty), lane);
  }

  std::uint64_t few_bits(unsigned count, std::size_t lane) {
    fetch(lane);
    const std::uint64_t number = bits::low_bits(states_[lane], count);
    refill(states_[lane] >> count, lane);
    return number;
  }

  Symbol advance(Share share, std::size_t lane) {
    const std::uint64_t state = states_[lane];
    refill(share.size() * (state / kCertainty) + state % kCertainty - share.start(), lane);
    return share.symbol();
  }

  /// Gets the words for the next two steps.
  void fetch(std::size_t lane) {
    const std::uint8_t* const last = ends_[lane] - kWordBytes;
    std::memcpy(&words_[lane], next_[lane] < last ? next_[lane] : last, sizeof words_[lane]);
  }

  /// Without a branch, since no processor can tell when a word is due.
  void refill(std::uint64_t state, std::size_t lane) {
    const std::uint64_t due =
        0 - static_cast<std::uint64_t>(state < (next_[lane] != ends_[lane] ? kLeastState : 0));
    states_[lane] = state ^ ((state ^ (state << kWordBits | static_cast<std::uint32_t>(words_[lane]))) & due);
    words_[lane] >>= kWordBits & due;
    next_[lane] += kWordBytes & due;
  }

  Lanes<std::uint64_t, kWidth> states_{};
  Lanes<std::uint64_t, kWidth> words_{};
  Lanes<const std::uint8_t*, kWidth> next_{};
  Lanes<const std::uint8_t*, kWidth> ends_{};  ///< A word can be read on either side.
};

}  // namespace kestrel::page_codec
