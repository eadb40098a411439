#include "format/report_codec/change_codec.h"

#include <utility>

#include "base/record/limits.h"
#include "format/report_codec/column_set_reader.h"
#include "format/report_codec/column_set_writer.h"
#include "format/report_codec/text_series.h"

namespace kestrel::report_codec {
namespace {

using bits::BitReader;
using bits::BitWriter;

constexpr std::uint64_t kFormatVersion = 0;
constexpr std::uint64_t kIdLimit = kMaxPages * kSlotsPerPage;

/// Records that closely follow another, as in a requoted chain, resemble it. They get a column set of their
/// own, if there are enough of them.
constexpr std::int64_t kCloseGap = 2;
constexpr std::size_t kFewestForASet = 12;

/// Ascending ids as the gaps between them.
class IdGaps {
 public:
  explicit IdGaps(std::pmr::memory_resource* memory = std::pmr::get_default_resource()) : gaps(memory) {}

  void add(std::uint32_t id) { gaps.push_back(id - std::exchange(next_, std::int64_t{id} + 1)); }

  /// Returns how much of an Allowance the reader will spend.
  std::size_t write(BitWriter& out) const {
    out.golomb(gaps.size());
    write_series(out, gaps);
    return gaps.size();
  }

  /// Reads the gaps, and returns the ids. Throws FormatError.
  std::pmr::vector<std::uint32_t> read(BitReader& in, Allowance& allowance) {
    gaps.resize(allowance.spend(in.golomb()));
    read_series(in, gaps);
    std::pmr::vector<std::uint32_t> ids(gaps.get_allocator());
    ids.reserve(gaps.size());
    for (const std::int64_t gap : gaps) {
      if (static_cast<std::uint64_t>(gap) >= kIdLimit - next_) throw FormatError("an id is out of range");
      ids.push_back(static_cast<std::uint32_t>(next_ + gap));
      next_ += gap + 1;
    }
    return ids;
  }

  /// Gaps below this put a record in the second column set.
  [[nodiscard]] std::int64_t set_divide() const {
    const std::size_t close = std::ranges::count_if(gaps, [](std::int64_t gap) { return gap < kCloseGap; });
    return close >= kFewestForASet && gaps.size() - close >= kFewestForASet ? kCloseGap : 0;
  }

  std::pmr::vector<std::int64_t> gaps;

 private:
  std::int64_t next_ = 0;
};

std::size_t write_range_changes(BitWriter& out, const std::vector<RangeChange>& range_changes) {
  IdGaps pages;
  for (const RangeChange& range_change : range_changes) pages.add(range_change.page);
  std::size_t cells = pages.write(out);
  std::vector<std::string_view> bounds;
  for (const RangeChange& range_change : range_changes) {
    out.up_to(static_cast<std::uint64_t>(range_change.kind),
              static_cast<std::uint64_t>(RangeChange::Kind::kClosed));
    out.bits(range_change.range.upper ? 1 : 0, 1);
    bounds.emplace_back(range_change.range.lower);
    bounds.emplace_back(range_change.range.upper ? std::string_view(*range_change.range.upper) : "");
  }
  if (!bounds.empty()) write_texts(out, bounds);
  for (const std::string_view bound : bounds) cells += bound.size() / Allowance::kTextBytesPerCell;
  return cells;
}

void read_range_changes(BitReader& in, Allowance& allowance, std::vector<RangeChange>& range_changes) {
  range_changes.clear();
  for (const PageNumber page : IdGaps().read(in, allowance)) {
    range_changes.push_back({page, static_cast<RangeChange::Kind>(
                                       in.up_to(static_cast<std::uint64_t>(RangeChange::Kind::kClosed)))});
    if (in.flag()) range_changes.back().range.upper.emplace();
  }
  if (range_changes.empty()) return;
  const std::vector<std::string> bounds = read_texts(in, 2 * range_changes.size(), allowance);
  for (std::size_t at = 0; at < range_changes.size(); ++at) {
    range_changes[at].range.lower = bounds[2 * at];
    if (range_changes[at].range.upper) range_changes[at].range.upper = bounds[2 * at + 1];
    if (range_changes[at].page >= kMaxPages ||
        std::max(bounds[2 * at].size(), bounds[2 * at + 1].size()) > kMaxKeyBytes) {
      throw FormatError("a page or its bounds are out of range");
    }
  }
}

std::size_t write_removals(BitWriter& out, const std::vector<RecordId>& removals) {
  IdGaps ids;
  for (const RecordId id : removals) ids.add(id);
  return ids.write(out);
}

std::size_t write_listings(BitWriter& out, const Schema& schema, const std::vector<Listing>& listings) {
  IdGaps ids;
  Series lengths;
  std::size_t cells = 0;
  ColumnSetWriter column_set(schema);
  for (const Listing& listing : listings) {
    ids.add(listing.id);
    lengths.push_back(std::ssize(listing.row));
    cells += listing.row.size();
    column_set.begin_record();
    for (FieldIndex field = 0; const Value& value : listing.row) {
      if (has_value(value)) column_set.add(field, value, false, nullptr);
      ++field;
    }
  }
  cells += ids.write(out);
  write_series(out, lengths);
  return cells + column_set.write(out);
}

void check_listing(const Schema& schema, const Row& row) {
  const auto* key = row.empty() ? nullptr : std::get_if<std::string>(&row[kKeyField]);
  if (key == nullptr || key->size() > kMaxKeyBytes) throw FormatError("a listing has no valid key");
  std::size_t size = 0;
  for (const Value& value : std::span(row).subspan(1)) {
    const auto* text = std::get_if<std::string>(&value);
    if (has_value(value)) size += text != nullptr ? text->size() : sizeof(std::int64_t);
  }
  if (row.size() > schema.fields.size() || size > kMaxRecordBytes) throw FormatError("a record is too large");
}

void read_listings(BitReader& in, const Schema& schema, Allowance& allowance,
                   std::vector<Listing>& listings) {
  listings.clear();
  const auto ids = IdGaps().read(in, allowance);
  const Series lengths = read_series(in, ids.size());
  ColumnSetReader column_set(in, schema, ids.size(), allowance, *std::pmr::get_default_resource());
  for (std::size_t at = 0; at < ids.size(); ++at) {
    listings.push_back({ids[at], Row(allowance.spend(lengths[at]))});
    column_set.read_record([&row = listings.back().row](FieldIndex field, bool relative) -> Value& {
      if (field >= row.size() || relative) throw FormatError("a listing is malformed");
      return row[field];
    });
    check_listing(schema, listings.back().row);
  }
}

/// Gives the column set of the records whose gaps are, or are not, below the divide.
ColumnSetWriter gather_column_set(const Schema& schema, const std::vector<Edit>& edits,
                                  std::span<const Value> previous, const IdGaps& ids, bool close) {
  const std::int64_t divide = ids.set_divide();
  ColumnSetWriter column_set(schema);
  std::size_t at = 0;
  for (const std::int64_t gap : ids.gaps) {
    const bool belongs = (gap < divide) == close;
    if (belongs) column_set.begin_record();
    for (const RecordId id = edits[at].id; at < edits.size() && edits[at].id == id; ++at) {
      if (!belongs) continue;
      column_set.add(edits[at].field, edits[at].value, edits[at].relative,
                     at < previous.size() ? &previous[at] : nullptr);
    }
  }
  return column_set;
}

std::size_t write_edits(BitWriter& out, const Schema& schema, const std::vector<Edit>& edits,
                        std::span<const Value> previous, const ForEach& for_each) {
  IdGaps ids;
  for (std::size_t at = 0; at < edits.size(); ++at) {
    if (at == 0 || edits[at].id != edits[at - 1].id) ids.add(edits[at].id);
  }
  std::size_t cells = 0;
  std::array<std::optional<ColumnSetWriter>, 2> column_sets;
  share_out(for_each, ids.gaps.size(), column_sets.size() + 1, [&](std::size_t task) {
    if (task == column_sets.size()) {
      cells = ids.write(out);
    } else {
      column_sets[task].emplace(gather_column_set(schema, edits, previous, ids, task == 1));
    }
  });
  for (std::optional<ColumnSetWriter>& column_set : column_sets) cells += column_set->write(out, for_each);
  return cells;
}

/// Returns whether it read to their end.
bool read_edits(BitReader& in, const Schema& schema, Allowance& allowance, std::vector<Edit>& edits,
                const RecordFilter& wanted) {
  std::array<std::byte, 64 * 1024> usual_room;  // NOLINT(*-member-init): only what is used may be touched
  std::pmr::monotonic_buffer_resource memory(usual_room.data(), usual_room.size());
  IdGaps gaps(&memory);
  const auto ids = gaps.read(in, allowance);
  std::pmr::vector<std::uint32_t> chosen(&memory);
  for (std::uint32_t record = 0; record < ids.size(); ++record) {
    if (!wanted || wanted(ids[record])) chosen.push_back(record);
  }
  if (chosen.empty()) return ids.empty();

  const std::int64_t divide = gaps.set_divide();
  const auto set_of = [&](std::size_t record) -> std::size_t { return gaps.gaps[record] < divide ? 1 : 0; };
  const std::size_t close = std::ranges::count_if(gaps.gaps, [&](std::int64_t gap) { return gap < divide; });
  const bool needs_close = !wanted || std::ranges::any_of(chosen, set_of);
  std::array column_sets = {ColumnSetReader(in, schema, ids.size() - close, allowance, memory),
                            ColumnSetReader(in, schema, needs_close ? close : 0, allowance, memory)};
  if (!wanted) edits.reserve(column_sets[0].cells() + column_sets[1].cells());
  std::size_t passed = 0;
  for (const std::size_t record : chosen) {
    for (; passed < record; ++passed) column_sets[set_of(passed)].skip_record();
    FieldIndex last_field = kKeyField;
    column_sets[set_of(passed++)].read_record([&](FieldIndex field, bool relative) -> Value& {
      if (field <= std::exchange(last_field, field))
        throw FormatError("an edit repeats a field or changes a key");
      Edit& edit = edits.emplace_back();
      edit.id = ids[record];
      edit.field = field;
      edit.relative = relative;
      return edit.value;
    });
  }
  return needs_close;
}

}  // namespace

Bytes encode_changes(const Schema& schema, const Changes& changes, std::span<const Value> previous,
                     const ForEach& for_each) {
  if (changes == Changes()) return {};
  BitWriter out;
  out.golomb(kFormatVersion);
  std::size_t cells = write_range_changes(out, changes.range_changes);
  cells += write_removals(out, changes.removals);
  cells += write_listings(out, schema, changes.listings);
  cells += write_edits(out, schema, changes.edits, previous, for_each);
  Bytes bytes(out.bytes().begin(), out.bytes().end());
  bytes.resize(std::max(bytes.size(), Allowance::bytes_for(cells)));
  return bytes;
}

void decode_changes(const Schema& schema, ByteView bytes, Changes& changes, const RecordFilter& wanted) {
  changes.range_changes.clear();
  changes.removals.clear();
  changes.listings.clear();
  changes.edits.clear();
  if (bytes.empty()) return;
  BitReader in(bytes);
  if (in.golomb() != kFormatVersion) throw FormatError("the changes have an unknown format version");
  Allowance allowance(bytes.size());
  read_range_changes(in, allowance, changes.range_changes);
  std::ranges::copy(IdGaps().read(in, allowance), std::back_inserter(changes.removals));
  read_listings(in, schema, allowance, changes.listings);
  for (const bool at_end = read_edits(in, schema, allowance, changes.edits, wanted);
       at_end && in.bits_left() > 0;) {
    if (in.flag()) throw FormatError("bytes follow the changes");
  }
}

}  // namespace kestrel::report_codec
