#include "format/report_codec/change_codec.h"

#include "format/report_codec/change_parts.h"
#include "format/report_codec/changed_slots.h"
#include "format/report_codec/changes_by_column.h"
#include "format/report_codec/id_list.h"
#include "format/report_codec/plain_piece.h"
#include "format/report_codec/row_format.h"
#include "format/report_codec/row_reader.h"
#include "format/report_codec/row_writer.h"

namespace kestrel::report_codec {
namespace {

enum Part : std::uint8_t { kRangeChanges, kRemovals, kListings, kEdits };

/// The low bits of the first byte. Each of the others says whether a part is there.
constexpr unsigned kByRow = 2;
constexpr unsigned kFormatBits = 4;

/// Pads a part until a reader will accept the cells that it expands to.
Bytes padded(const bits::BitWriter& out, std::size_t cells) {
  Bytes bytes(out.bytes().begin(), out.bytes().end());
  bytes.resize(std::max(bytes.size(), Allowance::bytes_for(cells)));
  return bytes;
}

Bytes encode_range_changes(const std::vector<RangeChange>& range_changes) {
  std::vector<PageNumber> pages;
  for (const RangeChange& range_change : range_changes) pages.push_back(range_change.page);
  bits::BitWriter out;
  write_ids(out, pages);
  const std::size_t cells = write_ranges(out, range_changes);
  return padded(out, pages.size() + cells);
}

Bytes encode_removals(const std::vector<RecordId>& removals) {
  bits::BitWriter out;
  write_ids(out, removals);
  return padded(out, removals.size());
}

Bytes encode_rows(const Schema& schema, const CellList& list, std::size_t records_in_chunk,
                  const ForEach& for_each, PieceLessons* lessons) {
  bits::BitWriter out;
  const std::size_t cells = write_rows(schema, list, records_in_chunk, for_each, lessons, out);
  return padded(out, cells);
}

/// A row's last cell is coded even if it has no value, which gives the row's length.
Bytes encode_listings(const Schema& schema, const std::vector<Listing>& listings, const ForEach& for_each) {
  CellList rows;
  std::size_t cells = 0;
  for (const auto& [id, row] : listings) {
    if (row.empty()) throw FormatError("a listing has no valid key");
    cells += row.size();
    for (std::size_t field = 0; field < row.size(); ++field) {
      if (has_value(row[field]) || field + 1 == row.size())
        rows.add(id, static_cast<FieldIndex>(field), ValueView::of(row[field]));
    }
  }
  Bytes bytes = encode_rows(schema, rows, kListingsInChunk, for_each, nullptr);
  bytes.resize(std::max(bytes.size(), Allowance::bytes_for(cells)));
  return bytes;
}

std::array<ByteView, kEdits + 1> split_parts(ByteView bytes) {
  std::array<ByteView, kEdits + 1> parts;
  if (bytes.empty()) return parts;
  Reader in(bytes);
  const unsigned first = in.fixed<std::uint8_t>();
  unsigned present = first >> kFormatBits;
  if (bits::low_bits(first, kFormatBits) != kByRow || present == 0)
    throw FormatError("the changes have an unknown format version");
  for (; present != 0; present &= present - 1) {
    ByteView& part = parts[std::countr_zero(present)];
    part = (present & (present - 1)) == 0 ? in.rest() : in.sized();
    if (part.empty()) throw FormatError("the data ends early");
  }
  return parts;
}

Bytes join_parts(unsigned first_byte, std::span<const Bytes> parts) {
  if (parts.empty()) return {};
  Bytes bytes;
  Writer out(bytes);
  out.fixed(static_cast<std::uint8_t>(first_byte));
  for (const Bytes& part : parts) &part == &parts.back() ? out.raw(part) : out.sized(part);
  return bytes;
}

/// Visits a part that begins with ids, with its reader placed after them.
template <typename Visit>
void with_ids(ByteView part, const RecordFilter& filter, const Visit& visit) {
  if (part.empty()) return;
  std::array<std::byte, 4096> usual_room;  // NOLINT(*-member-init): only what is used may be touched
  std::pmr::monotonic_buffer_resource memory(usual_room.data(), usual_room.size());
  bits::BitReader in(part);
  Allowance allowance(part.size());
  visit(read_ids(in, filter, allowance, memory), in, allowance);
  expect_padding(in);
}

}  // namespace

Bytes encode_changes(const Schema& schema, const Changes& changes, std::span<const Value> previous,
                     const ForEach& for_each) {
  return encode_piece(schema, changes, CellList(changes.edits, previous), for_each, nullptr);
}

Bytes encode_piece(const Schema& schema, const Changes& keys, const CellList& edits, const ForEach& for_each,
                   PieceLessons* lessons) {
  std::vector<Bytes> parts;
  unsigned first = kByRow;
  const auto add = [&](Part part, Bytes bytes) {
    first |= 1U << (kFormatBits + part);
    parts.push_back(std::move(bytes));
  };
  if (!keys.range_changes.empty()) add(kRangeChanges, encode_range_changes(keys.range_changes));
  if (!keys.removals.empty()) add(kRemovals, encode_removals(keys.removals));
  if (!keys.listings.empty()) add(kListings, encode_listings(schema, keys.listings, for_each));
  if (!edits.cells.empty()) add(kEdits, encode_rows(schema, edits, kEditsInChunk, for_each, lessons));
  return join_parts(first, parts);
}

CodedChanges::CodedChanges(const Schema& schema, ByteView bytes)
    : schema_(schema), first_byte_(bytes.empty() ? 0 : bytes.front()), parts_(split_parts(bytes)) {}

void CodedChanges::read_range_changes(std::vector<RangeChange>& range_changes) const {
  with_ids(parts_[kRangeChanges], {}, [&](const IdList& pages, bits::BitReader& in, Allowance& allowance) {
    std::ranges::move(read_ranges(in, pages.ids, allowance), std::back_inserter(range_changes));
  });
}

void CodedChanges::read_removals(std::vector<RecordId>& removals, const RecordFilter& filter) const {
  with_ids(parts_[kRemovals], filter, [&](const IdList& list, bits::BitReader&, Allowance&) {
    for (const std::uint32_t place : list.picked) removals.push_back(list.ids[place]);
  });
}

void CodedChanges::read_listings(std::vector<Listing>& listings, const RecordFilter& filter) const {
  if (parts_[kListings].empty()) return;
  std::vector<Edit> cells;
  read_rows(schema_, parts_[kListings], kListingsInChunk, filter, cells);
  Allowance allowance(parts_[kListings].size());
  for (auto cell = cells.begin(); cell != cells.end();) {
    const RecordId id = cell->id;
    const auto end = std::find_if(cell, cells.end(), [&](const Edit& next) { return next.id != id; });
    Row& row = listings.emplace_back(Listing{id, Row(allowance.spend(end[-1].field + 1))}).row;
    for (; cell != end; ++cell) {
      if (cell->relative) throw FormatError("a listing is malformed");
      row[cell->field] = std::move(cell->value);
    }
    check_listing(schema_, row);
  }
}

void CodedChanges::read_edits(std::vector<Edit>& edits, const RecordFilter& filter) const {
  if (parts_[kEdits].empty()) return;
  const std::size_t before = edits.size();
  read_rows(schema_, parts_[kEdits], kEditsInChunk, filter, edits);
  for (const Edit& edit : std::span(edits).subspan(before)) {
    if (edit.field == kKeyField) throw FormatError("an edit changes a key");
  }
}

Bytes CodedChanges::cut(const ChunkTest& needs) const {
  std::vector<Bytes> parts;
  for (const ByteView part : std::span(parts_).first(kEdits)) {
    if (!part.empty()) parts.emplace_back(part.begin(), part.end());
  }
  Bytes edits = parts_[kEdits].empty() ? Bytes() : cut_rows(schema_, parts_[kEdits], needs);
  if (edits.empty()) return join_parts(first_byte_ & ~(1U << (kFormatBits + kEdits)), parts);
  parts.push_back(std::move(edits));
  return join_parts(first_byte_, parts);
}

void list_changed_slots(const Schema& schema, ByteView coded, const std::function<bool(FieldIndex)>& counts,
                        std::vector<RecordId>& ids) {
  const CodedChanges changes(schema, coded);
  changes.read_removals(ids);
  std::vector<Listing> listings;
  changes.read_listings(listings);
  for (const Listing& listing : listings) ids.push_back(listing.id);
  if (const ByteView edits = split_parts(coded)[kEdits]; !edits.empty())
    list_changed(schema, edits, counts, ids);
}

void decode_changes(const Schema& schema, ByteView bytes, Changes& changes) {
  if (is_by_column(bytes)) {
    changes = decode_by_column(schema, bytes);
    return;
  }
  changes.range_changes.clear();
  changes.removals.clear();
  changes.listings.clear();
  changes.edits.clear();
  const CodedChanges coded(schema, bytes);
  coded.read_range_changes(changes.range_changes);
  coded.read_removals(changes.removals);
  coded.read_listings(changes.listings);
  coded.read_edits(changes.edits);
}

PlainPiece decode_piece(const Schema& schema, ByteView bytes) {
  PlainPiece piece;
  if (is_by_column(bytes)) {
    piece.keys = decode_by_column(schema, bytes);
    piece.edits = CellList(std::exchange(piece.keys.edits, {}));
    const std::vector<EditCell>& cells = piece.edits.cells;
    if (std::ranges::adjacent_find(cells, std::ranges::greater_equal(), &EditCell::order) != cells.end())
      throw FormatError("a piece's edits are out of order");
    return piece;
  }
  const CodedChanges coded(schema, bytes);
  coded.read_range_changes(piece.keys.range_changes);
  coded.read_removals(piece.keys.removals);
  coded.read_listings(piece.keys.listings);
  if (const ByteView edits = split_parts(bytes)[kEdits]; !edits.empty())
    piece.edits = read_all_edits(schema, edits);
  return piece;
}

}  // namespace kestrel::report_codec
