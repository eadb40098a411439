// Decodes the gaps of a list of ids sixteen at a time, where the processor has AVX-512 with VBMI2.
#pragma once

#include <array>

#include "base/record/bytes.h"
#include "format/report_codec/id_filter.h"

namespace kestrel::report_codec {

/// The two streams of id_list.h, as places among the bits of `bytes`, and their bins by rank.
struct WideGaps {
  static constexpr std::size_t kMostBins = 31;
  /// So that a place lies within four bytes, wherever it starts.
  static constexpr unsigned kWidestPlace = 25;
  /// So many items after the end of each list of results may be overwritten.
  static constexpr std::size_t kSlack = 64;

  static bool are_supported();

  /// Fills in the ids after the first, at least as far as the filter's highest, and returns how many there
  /// then are. Appends to `picked` the places of those that pass, or of all if there is no filter. `ranks`
  /// is scratch with a byte for each id. Throws FormatError.
  std::size_t read(std::span<RecordId> ids, const IdFilter* filter, std::uint32_t*& picked,
                   std::uint8_t* ranks) const;

  ByteView bytes;
  std::size_t ranks_start = 0;
  std::size_t places_start = 0;
  std::size_t places_end = 0;
  std::size_t bins = 0;
  std::array<std::uint32_t, kMostBins + 1> steps{};  ///< The least difference of two ids in each bin.
  std::array<std::uint32_t, kMostBins + 1> widths{};
};

}  // namespace kestrel::report_codec
