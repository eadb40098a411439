// Ascending ids, coded so that a reader can test each against a filter in about a nanosecond.
//
// The gap before each id falls in a bin. One stream has the bins' ranks in unary, and another the places
// within the bins in plain bits. So no step of decoding has to wait for a table, as it would with a Huffman
// code.
#pragma once

#include <memory_resource>

#include "base/record/limits.h"
#include "format/bits/bit_stream.h"
#include "format/report_codec/allowance.h"
#include "format/report_codec/id_filter.h"
#include "format/report_codec/wide_gaps.h"

namespace kestrel::report_codec {

inline constexpr std::uint64_t kIdLimit = kMaxPages * kSlotsPerPage;

/// There is at least one id. The reader spends a cell of its Allowance on each. Throws FormatError.
void write_ids(bits::BitWriter& out, std::span<const RecordId> ids);

/// Some neighbours in a list: the places from `first` up to `end`.
struct IdRun {
  std::size_t first = 0;
  std::size_t end = 0;
};

/// Writes a list with only some runs of the one that `in` begins with, which has been read as `ids`. There is
/// at least one run, and they ascend. It keeps the list's code, so the gaps within a run are copied as bits.
void copy_ids(bits::BitWriter& out, bits::BitReader in, std::span<const RecordId> ids,
              std::span<const IdRun> runs);

/// Appends the bits from `first` up to `end`. Throws FormatError.
void copy_bits(ByteView bytes, std::size_t first, std::size_t end, bits::BitWriter& out);

struct IdList {
  std::size_t count = 0;
  std::span<const RecordId> ids;          ///< From the first, to the last that was picked or further.
  std::span<const std::uint32_t> picked;  ///< Places in `ids`, ascending.
};

/// The lists lie in `memory`, which frees them. Throws FormatError.
IdList read_ids(bits::BitReader& in, const RecordFilter& filter, Allowance& allowance,
                std::pmr::memory_resource& memory, bool with_vectors = WideGaps::are_supported());

}  // namespace kestrel::report_codec
