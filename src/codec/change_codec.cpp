#include "codec/change_codec.h"

#include <utility>

#include "codec/lane_reader.h"
#include "codec/lane_writer.h"
#include "codec/text_series.h"
#include "record/limits.h"

namespace kestrel {
namespace {

using codec::Allowance;
using codec::BitReader;
using codec::BitWriter;
using codec::Series;

constexpr std::uint64_t kFormatVersion = 0;
constexpr std::uint64_t kIdLimit = kMaxPages * kSlotsPerPage;

/// Records that closely follow another, as in a requoted chain, resemble it. They get a lane of their own,
/// if there are enough of them.
constexpr std::int64_t kCloseGap = 2;
constexpr std::size_t kFewestForALane = 12;

/// Ascending ids as the gaps between them.
class IdGaps {
 public:
  explicit IdGaps(std::pmr::memory_resource* memory = std::pmr::get_default_resource()) : gaps(memory) {}

  void add(std::uint32_t id) { gaps.push_back(id - std::exchange(next_, std::int64_t{id} + 1)); }

  /// Returns how much of an Allowance the reader will spend.
  std::size_t write(BitWriter& out) const {
    out.golomb(gaps.size());
    codec::write_series(out, gaps);
    return gaps.size();
  }

  /// Reads the gaps, and returns the ids. Throws FormatError.
  std::pmr::vector<std::uint32_t> read(BitReader& in, Allowance& allowance) {
    gaps.resize(allowance.spend(in.golomb()));
    codec::read_series(in, gaps);
    std::pmr::vector<std::uint32_t> ids(gaps.get_allocator());
    ids.reserve(gaps.size());
    for (const std::int64_t gap : gaps) {
      if (static_cast<std::uint64_t>(gap) >= kIdLimit - next_) throw FormatError("an id is out of range");
      ids.push_back(static_cast<std::uint32_t>(next_ + gap));
      next_ += gap + 1;
    }
    return ids;
  }

  /// Gaps below this put a record in the second lane.
  [[nodiscard]] std::int64_t lane_divide() const {
    const std::size_t close = std::ranges::count_if(gaps, [](std::int64_t gap) { return gap < kCloseGap; });
    return close >= kFewestForALane && gaps.size() - close >= kFewestForALane ? kCloseGap : 0;
  }

  std::pmr::vector<std::int64_t> gaps;

 private:
  std::int64_t next_ = 0;
};

std::size_t write_rebounds(BitWriter& out, const std::vector<Rebound>& rebounds) {
  IdGaps pages;
  for (const Rebound& rebound : rebounds) pages.add(rebound.page);
  std::size_t cells = pages.write(out);
  std::vector<std::string_view> bounds;
  for (const Rebound& rebound : rebounds) {
    out.up_to(static_cast<std::uint64_t>(rebound.kind), static_cast<std::uint64_t>(Rebound::Kind::kClosed));
    out.bits(rebound.range.upper ? 1 : 0, 1);
    bounds.emplace_back(rebound.range.lower);
    bounds.emplace_back(rebound.range.upper ? std::string_view(*rebound.range.upper) : "");
  }
  if (!bounds.empty()) codec::write_texts(out, bounds);
  for (const std::string_view bound : bounds) cells += bound.size() / Allowance::kTextBytesPerCell;
  return cells;
}

void read_rebounds(BitReader& in, Allowance& allowance, std::vector<Rebound>& rebounds) {
  rebounds.clear();
  for (const PageNumber page : IdGaps().read(in, allowance)) {
    rebounds.push_back(
        {page, static_cast<Rebound::Kind>(in.up_to(static_cast<std::uint64_t>(Rebound::Kind::kClosed)))});
    if (in.flag()) rebounds.back().range.upper.emplace();
  }
  if (rebounds.empty()) return;
  const std::vector<std::string> bounds = codec::read_texts(in, 2 * rebounds.size(), allowance);
  for (std::size_t at = 0; at < rebounds.size(); ++at) {
    rebounds[at].range.lower = bounds[2 * at];
    if (rebounds[at].range.upper) rebounds[at].range.upper = bounds[2 * at + 1];
    if (rebounds[at].page >= kMaxPages ||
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
  codec::LaneWriter lane(schema);
  for (const Listing& listing : listings) {
    ids.add(listing.id);
    lengths.push_back(std::ssize(listing.row));
    cells += listing.row.size();
    lane.begin_record();
    for (FieldIndex field = 0; const Value& value : listing.row) {
      if (has_value(value)) lane.add(field, value, false, nullptr);
      ++field;
    }
  }
  cells += ids.write(out);
  codec::write_series(out, lengths);
  return cells + lane.write(out);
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
  const Series lengths = codec::read_series(in, ids.size());
  codec::LaneReader lane(in, schema, ids.size(), allowance, *std::pmr::get_default_resource());
  for (std::size_t at = 0; at < ids.size(); ++at) {
    listings.push_back({ids[at], Row(allowance.spend(lengths[at]))});
    lane.read_record([&row = listings.back().row](FieldIndex field, bool relative) -> Value& {
      if (field >= row.size() || relative) throw FormatError("a listing is malformed");
      return row[field];
    });
    check_listing(schema, listings.back().row);
  }
}

/// Gives the lane of the records whose gaps are, or are not, below the divide.
codec::LaneWriter gather_lane(const Schema& schema, const std::vector<Edit>& edits,
                              std::span<const Value> previous, const IdGaps& ids, bool close) {
  const std::int64_t divide = ids.lane_divide();
  codec::LaneWriter lane(schema);
  std::size_t at = 0;
  for (const std::int64_t gap : ids.gaps) {
    const bool belongs = (gap < divide) == close;
    if (belongs) lane.begin_record();
    for (const RecordId id = edits[at].id; at < edits.size() && edits[at].id == id; ++at) {
      if (!belongs) continue;
      lane.add(edits[at].field, edits[at].value, edits[at].relative,
               at < previous.size() ? &previous[at] : nullptr);
    }
  }
  return lane;
}

std::size_t write_edits(BitWriter& out, const Schema& schema, const std::vector<Edit>& edits,
                        std::span<const Value> previous, const ForEach& for_each) {
  IdGaps ids;
  for (std::size_t at = 0; at < edits.size(); ++at) {
    if (at == 0 || edits[at].id != edits[at - 1].id) ids.add(edits[at].id);
  }
  std::size_t cells = 0;
  std::array<std::optional<codec::LaneWriter>, 2> lanes;
  share_out(for_each, ids.gaps.size(), lanes.size() + 1, [&](std::size_t task) {
    if (task == lanes.size()) {
      cells = ids.write(out);
    } else {
      lanes[task].emplace(gather_lane(schema, edits, previous, ids, task == 1));
    }
  });
  for (std::optional<codec::LaneWriter>& lane : lanes) cells += lane->write(out, for_each);
  return cells;
}

/// Gives `edits` to `flush`, if there is one, whenever it has a few, and leaves the last of them there.
void read_edits(BitReader& in, const Schema& schema, Allowance& allowance, std::vector<Edit>& edits,
                const std::function<void()>& flush) {
  constexpr std::size_t kEditsInPart = 96;
  std::array<std::byte, 64 * 1024> usual_room;  // NOLINT(*-member-init): only what is used may be touched
  std::pmr::monotonic_buffer_resource memory(usual_room.data(), usual_room.size());
  IdGaps gaps(&memory);
  const auto ids = gaps.read(in, allowance);
  const std::int64_t divide = gaps.lane_divide();
  const std::size_t close = std::ranges::count_if(gaps.gaps, [&](std::int64_t gap) { return gap < divide; });
  std::array lanes = {codec::LaneReader(in, schema, ids.size() - close, allowance, memory),
                      codec::LaneReader(in, schema, close, allowance, memory)};
  if (!flush) edits.reserve(lanes[0].cells() + lanes[1].cells());
  for (std::size_t record = 0; record < ids.size(); ++record) {
    if (flush && edits.size() >= kEditsInPart) flush();
    FieldIndex last_field = kKeyField;
    lanes[gaps.gaps[record] < divide ? 1 : 0].read_record([&](FieldIndex field, bool relative) -> Value& {
      if (field <= std::exchange(last_field, field))
        throw FormatError("an edit repeats a field or changes a key");
      Edit& edit = edits.emplace_back();
      edit.id = ids[record];
      edit.field = field;
      edit.relative = relative;
      return edit.value;
    });
  }
}

void clear(Changes& changes) {
  changes.rebounds.clear();
  changes.removals.clear();
  changes.listings.clear();
  changes.edits.clear();
}

/// Calls `flush`, if there is one, before the edits and among them.
void read_changes(const Schema& schema, ByteView bytes, Changes& changes,
                  const std::function<void()>& flush) {
  clear(changes);
  if (bytes.empty()) return;
  BitReader in(bytes);
  if (in.golomb() != kFormatVersion) throw FormatError("the changes have an unknown format version");
  Allowance allowance(bytes.size());
  read_rebounds(in, allowance, changes.rebounds);
  std::ranges::copy(IdGaps().read(in, allowance), std::back_inserter(changes.removals));
  read_listings(in, schema, allowance, changes.listings);
  if (flush) flush();
  read_edits(in, schema, allowance, changes.edits, flush);
  while (in.bits_left() > 0) {
    if (in.flag()) throw FormatError("bytes follow the changes");
  }
}

}  // namespace

Bytes encode_changes(const Schema& schema, const Changes& changes, std::span<const Value> previous,
                     const ForEach& for_each) {
  if (changes == Changes()) return {};
  BitWriter out;
  out.golomb(kFormatVersion);
  std::size_t cells = write_rebounds(out, changes.rebounds);
  cells += write_removals(out, changes.removals);
  cells += write_listings(out, schema, changes.listings);
  cells += write_edits(out, schema, changes.edits, previous, for_each);
  Bytes bytes(out.bytes().begin(), out.bytes().end());
  bytes.resize(std::max(bytes.size(), Allowance::bytes_for(cells)));
  return bytes;
}

void decode_changes(const Schema& schema, ByteView bytes, Changes& changes) {
  read_changes(schema, bytes, changes, nullptr);
}

void decode_changes_in_parts(const Schema& schema, ByteView bytes, Changes& part,
                             const std::function<void(const Changes&)>& take) {
  read_changes(schema, bytes, part, [&] {
    take(part);
    clear(part);
  });
  take(part);
}

}  // namespace kestrel
