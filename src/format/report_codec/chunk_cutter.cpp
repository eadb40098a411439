#include "format/report_codec/chunk_cutter.h"

#include "format/report_codec/id_list.h"
#include "format/report_codec/row_format.h"

namespace kestrel::report_codec {
namespace {

/// More than the texts of any piece take of an Allowance, with their dictionaries.
constexpr std::size_t kMostTextCells = 40'000;

}  // namespace

std::span<const RecordId> chunk_of(std::span<const RecordId> ids, std::size_t chunk) {
  const std::span rest = ids.subspan(chunk * kEditsInChunk);
  return rest.first(std::min(rest.size(), kEditsInChunk));
}

void write_chunk_lengths(bits::BitWriter& out, std::span<const std::size_t> lengths) {
  if (lengths.empty()) return;
  const auto [least, most] = std::ranges::minmax(lengths);
  out.golomb(least, 8);
  out.golomb(bits::width_of(most - least), 2);
  for (const std::size_t length : lengths) out.bits(length - least, bits::width_of(most - least));
}

Bytes join_chunks(ByteView bytes, std::span<const RecordId> ids, const ChunkBounds& bounds,
                  std::span<const std::size_t> kept) {
  if (bounds.starts.back() > bytes.size() * 8) throw FormatError("a chunk of records has the wrong length");
  const auto end_of = [&](std::size_t chunk) {
    return chunk + 1 < bounds.starts.size() ? bounds.starts[chunk + 1] : bytes.size() * 8;
  };
  std::vector<IdRun> runs;
  std::size_t count = 0;
  std::vector<std::size_t> lengths;
  lengths.reserve(kept.size());
  for (const std::size_t chunk : kept) {
    const std::size_t first = chunk * kEditsInChunk;
    if (runs.empty() || runs.back().end != first) runs.push_back({first, first});
    runs.back().end += chunk_of(ids, chunk).size();
    count += chunk_of(ids, chunk).size();
    if (chunk != kept.back()) lengths.push_back(end_of(chunk) - bounds.starts[chunk]);
  }
  bits::BitWriter out;
  copy_ids(out, bits::BitReader(bytes), ids, runs);
  copy_bits(bytes, bounds.codes_start, bounds.codes_end, out);
  write_chunk_lengths(out, lengths);
  for (const auto [first, end] : runs)
    copy_bits(bytes, bounds.starts[first / kEditsInChunk], end_of((end - 1) / kEditsInChunk), out);

  // The chunks that stay may be those whose cells take no bits, and a reader must still accept them.
  const std::size_t least = Allowance::bytes_for(count * bounds.most_cells_in_row + kMostTextCells);
  Bytes joined(out.bytes().begin(), out.bytes().end());
  joined.resize(std::max(joined.size(), std::min(least, bytes.size())));
  return joined;
}

}  // namespace kestrel::report_codec
