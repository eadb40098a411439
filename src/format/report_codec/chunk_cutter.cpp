#include "format/report_codec/chunk_cutter.h"

#include "format/report_codec/id_list.h"
#include "format/report_codec/row_format.h"

namespace kestrel::report_codec {
namespace {

/// More than the texts of any piece take of an Allowance, with their dictionaries.
constexpr std::size_t kMostTextCells = 40'000;

void copy_bits(ByteView bytes, std::size_t first, std::size_t end, bits::BitWriter& out) {
  bits::BitReader in(bytes);
  in.skip(first);
  for (; end - first >= bits::kBitsAtOnce; first += bits::kBitsAtOnce)
    out.bits(in.bits(bits::kBitsAtOnce), bits::kBitsAtOnce);
  const auto rest = static_cast<unsigned>(end - first);
  out.bits(in.bits(rest), rest);
}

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
  std::vector<RecordId> kept_ids;
  kept_ids.reserve(kept.size() * kEditsInChunk);
  std::vector<std::size_t> lengths;
  for (const std::size_t chunk : kept) {
    const std::span some = chunk_of(ids, chunk);
    kept_ids.insert(kept_ids.end(), some.begin(), some.end());
    if (chunk != kept.back()) lengths.push_back(end_of(chunk) - bounds.starts[chunk]);
  }
  bits::BitWriter out;
  write_ids(out, kept_ids);
  copy_bits(bytes, bounds.codes_start, bounds.codes_end, out);
  write_chunk_lengths(out, lengths);
  for (const std::size_t chunk : kept) copy_bits(bytes, bounds.starts[chunk], end_of(chunk), out);

  // The chunks that stay may be those whose cells take no bits, and a reader must still accept them.
  const std::size_t least = Allowance::bytes_for(kept_ids.size() * bounds.most_cells_in_row + kMostTextCells);
  Bytes joined(out.bytes().begin(), out.bytes().end());
  joined.resize(std::max(joined.size(), std::min(least, bytes.size())));
  return joined;
}

}  // namespace kestrel::report_codec
