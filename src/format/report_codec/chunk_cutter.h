// Takes whole chunks out of coded rows, without decoding a value.
#pragma once

#include "format/bits/bit_stream.h"
#include "format/report_codec/id_filter.h"

namespace kestrel::report_codec {

/// Where the parts of coded rows lie, in bits.
struct ChunkBounds {
  std::size_t codes_start = 0;
  std::size_t codes_end = 0;
  std::vector<std::size_t> starts;  ///< Of each chunk.
  std::size_t most_cells_in_row = 0;
};

/// The same rows with only the `kept` chunks, which ascend. There is at least one.
Bytes join_chunks(ByteView bytes, std::span<const RecordId> ids, const ChunkBounds& bounds,
                  std::span<const std::size_t> kept);

/// The ids of one chunk of edits.
std::span<const RecordId> chunk_of(std::span<const RecordId> ids, std::size_t chunk);

/// Lets a reader find every chunk: the least length, and by how much each but the last exceeds it.
void write_chunk_lengths(bits::BitWriter& out, std::span<const std::size_t> lengths);

}  // namespace kestrel::report_codec
