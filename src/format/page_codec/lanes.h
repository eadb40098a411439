// Segments are decoded side by side, one in each lane. Every stage is a plain loop over the lanes, which the
// compiler turns into vector instructions. With one lane, the same code is an ordinary coder.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "format/bits/branchless.h"

namespace kestrel::page_codec {

using bits::both;
using bits::either;

inline constexpr std::size_t kMostLanes = 64;
inline constexpr std::size_t kFewerLanes = 16;

/// An item for each lane.
template <typename Item, std::size_t Width>
struct alignas(std::min<std::size_t>(64, sizeof(Item) * Width)) Lanes : std::array<Item, Width> {};

/// Storage that is not cleared, so that the parts which are never used cost neither time nor memory.
template <typename Item>
class Scratch {
 public:
  explicit Scratch(std::size_t size = 0) { make_room(size); }

  /// What it held may be lost.
  void make_room(std::size_t size) {
    if (size <= size_) return;
    items_ = std::make_unique_for_overwrite<Item[]>(size);  // NOLINT(*-c-arrays)
    size_ = size;
  }
  [[nodiscard]] Item* data() const { return items_.get(); }
  [[nodiscard]] std::size_t bytes() const { return size_ * sizeof(Item); }

 private:
  std::unique_ptr<Item[]> items_;  // NOLINT(*-c-arrays): a vector would clear them
  std::size_t size_ = 0;
};

/// `visit` must touch only its own lane. Whatever else it needs should be in local variables, since a
/// compiler assumes that storing a byte may change any member.
template <std::size_t Width, typename Visit>
void each_lane(const Visit& visit) {
#ifndef __clang__
#pragma GCC ivdep
#pragma GCC unroll 1
#endif
  for (std::size_t lane = 0; lane < Width; ++lane) visit(lane);
}

template <typename Item, std::size_t Width, typename Given>
void fill(Lanes<Item, Width>& lanes, Given given) {
  each_lane<Width>([&](std::size_t lane) { lanes[lane] = static_cast<Item>(given); });
}

template <typename Item, std::size_t Width>
void copy(const Lanes<Item, Width>& from, Lanes<Item, Width>& to) {
  each_lane<Width>([&](std::size_t lane) { to[lane] = from[lane]; });
}

/// Some of the lanes, for work that must be done one lane at a time.
template <std::size_t Width>
class LaneSet {
 public:
  struct Iterator {
    std::size_t operator*() const { return Width == 1 ? 0 : std::countr_zero(left); }
    void operator++() { left = Width == 1 ? 0 : left & (left - 1); }
    bool operator==(const Iterator&) const = default;

    std::uint64_t left;
  };

  LaneSet() = default;
  /// `count` is at least 1.
  static constexpr LaneSet first(std::size_t count) { return LaneSet(UINT64_MAX >> (kMostLanes - count)); }

  /// Those of these lanes that pass a test, which is put to every lane.
  template <typename Test>
  [[nodiscard]] LaneSet where(const Test& test) const {
    Lanes<std::uint8_t, Width> passed;
    each_lane<Width>([&](std::size_t lane) { passed[lane] = test(lane) ? UINT8_MAX : 0; });
    std::uint64_t members = 0;
#ifdef __SSE2__
    if constexpr (Width % sizeof(__m128i) == 0) {
      for (std::size_t lane = 0; lane < Width; lane += sizeof(__m128i)) {
        const __m128i some = _mm_load_si128(reinterpret_cast<const __m128i*>(&passed[lane]));
        members |= static_cast<std::uint64_t>(_mm_movemask_epi8(some)) << lane;
      }
      return LaneSet(members & members_);
    }
#endif
    for (std::size_t lane = 0; lane < Width; ++lane) members |= std::uint64_t{passed[lane] & 1U} << lane;
    return LaneSet(members & members_);
  }

  void add(std::size_t lane, bool wanted = true) { members_ |= std::uint64_t{wanted} << lane; }
  void remove(std::size_t lane) { members_ &= ~(std::uint64_t{1} << lane); }
  LaneSet operator|(LaneSet other) const { return LaneSet(members_ | other.members_); }
  LaneSet operator-(LaneSet other) const { return LaneSet(members_ & ~other.members_); }

  [[nodiscard]] bool empty() const { return members_ == 0; }
  [[nodiscard]] std::size_t size() const { return Width == 1 ? members_ : std::popcount(members_); }
  [[nodiscard]] Iterator begin() const { return {members_}; }
  [[nodiscard]] Iterator end() const { return {0}; }

 private:
  explicit constexpr LaneSet(std::uint64_t members) : members_(members) {}

  std::uint64_t members_ = 0;
};

}  // namespace kestrel::page_codec
