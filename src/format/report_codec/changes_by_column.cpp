#include "format/report_codec/changes_by_column.h"

#include <utility>

#include "format/report_codec/change_parts.h"
#include "format/report_codec/column_set_reader.h"
#include "format/report_codec/id_list.h"

namespace kestrel::report_codec {
namespace {

using bits::BitReader;

/// Records that follow another this closely have a column set of their own, if both sets are large enough.
constexpr RecordId kCloseGap = 2;
constexpr std::size_t kFewestForASet = 12;

/// Ascending ids, as a series of the gaps between them.
std::vector<RecordId> read_gaps(BitReader& in, Allowance& allowance) {
  std::vector<RecordId> ids;
  std::uint64_t next = 0;
  for (const std::int64_t gap : read_series(in, allowance.spend(in.golomb()))) {
    if (static_cast<std::uint64_t>(gap) >= kIdLimit - next) throw FormatError("an id is out of range");
    next = ids.emplace_back(static_cast<RecordId>(next + gap)) + 1;
  }
  return ids;
}

void read_listings(BitReader& in, const Schema& schema, Allowance& allowance,
                   std::vector<Listing>& listings) {
  const std::vector<RecordId> ids = read_gaps(in, allowance);
  const Series lengths = read_series(in, ids.size());
  ColumnSetReader column_set(in, schema, ids.size(), allowance);
  for (std::size_t at = 0; at < ids.size(); ++at) {
    listings.push_back({ids[at], Row(allowance.spend(lengths[at]))});
    column_set.read_record([&row = listings.back().row](FieldIndex field, bool relative) -> Value& {
      if (field >= row.size() || relative) throw FormatError("a listing is malformed");
      return row[field];
    });
    check_listing(schema, listings.back().row);
  }
}

void read_edits(BitReader& in, const Schema& schema, Allowance& allowance, std::vector<Edit>& edits) {
  const std::vector<RecordId> ids = read_gaps(in, allowance);
  std::vector<bool> is_close;
  for (RecordId next = 0; const RecordId id : ids)
    is_close.push_back(id - std::exchange(next, id + 1) < kCloseGap);
  std::size_t close = std::ranges::count(is_close, true);
  if (std::min(close, ids.size() - close) < kFewestForASet) close = 0;
  std::array column_sets = {ColumnSetReader(in, schema, ids.size() - close, allowance),
                            ColumnSetReader(in, schema, close, allowance)};
  for (std::size_t record = 0; record < ids.size(); ++record) {
    FieldIndex last_field = kKeyField;
    column_sets[close != 0 && is_close[record] ? 1 : 0].read_record(
        [&](FieldIndex field, bool relative) -> Value& {
          if (field <= std::exchange(last_field, field))
            throw FormatError("an edit repeats a field or changes a key");
          return edits.emplace_back(Edit{ids[record], field, relative}).value;
        });
  }
}

}  // namespace

Changes decode_by_column(const Schema& schema, ByteView bytes) {
  BitReader in(bytes);
  in.skip(1);
  Allowance allowance(bytes.size());
  Changes changes;
  changes.range_changes = read_ranges(in, read_gaps(in, allowance), allowance);
  changes.removals = read_gaps(in, allowance);
  read_listings(in, schema, allowance, changes.listings);
  read_edits(in, schema, allowance, changes.edits);
  expect_padding(in);
  return changes;
}

}  // namespace kestrel::report_codec
