// The frames that blocks carry. Each is a fact about one history, true whenever it arrives.
#pragma once

#include <algorithm>
#include <variant>

#include "base/record/changes.h"
#include "base/record/lineage.h"
#include "base/record/schema.h"
#include "base/record/section.h"
#include "format/wire/block.h"
#include "format/wire/manifest.h"
#include "format/wire/schema_parts.h"

namespace kestrel::wire {

/// A hash of a serialized page model.
using ModelId = std::uint32_t;

/// Each section's reports, end to end, form a stream of bytes. A new broadcaster goes on with the streams
/// that it has overheard, or else starts others under a new id. Equal ids and offsets always mean equal
/// bytes.
struct StreamId {
  Epoch epoch = 0;  ///< In which they began.
  std::uint32_t serial = 0;
  std::uint16_t row_bytes = 1;  ///< Repair cuts the streams into rows of this size.

  auto operator<=>(const StreamId&) const = default;
};

using StreamOffset = std::uint64_t;

/// Bounds the rows that one frame announces.
inline constexpr std::size_t kMostRowsInPart = 1024;

/// A part of one section of one version's report. Its bytes are in the frame, or else they follow its block
/// in packets of their own, cut where the stream's rows end.
struct ReportFrame {
  struct Rows {
    std::uint32_t bytes = 0;
    std::uint32_t first_number = 0;  ///< Of the first packet. The others follow it.
    ByteView digests;                ///< One for each packet.
  };
  /// The bytes of the report that one of those packets holds.
  struct Row {
    std::uint32_t at = 0;
    std::uint32_t size = 0;
  };
  StreamId stream;
  Section section = kFirstSection;
  Version version = 0;
  StreamOffset offset = 0;  ///< Of the whole report.
  std::uint32_t size = 0;   ///< Likewise.
  std::uint32_t at = 0;     ///< Where this part lies in the report.
  ByteView bytes;
  Rows rows;  ///< Only if it has no bytes.

  [[nodiscard]] std::size_t end() const { return at + bytes.size() + rows.bytes; }
  [[nodiscard]] bool ends_report() const { return end() == size; }
  [[nodiscard]] std::size_t row_count() const {
    return rows.bytes == 0 ? 0
                           : (offset + end() - 1) / stream.row_bytes - (offset + at) / stream.row_bytes + 1;
  }
  [[nodiscard]] Row row(std::size_t place) const {
    const StreamOffset start = ((offset + at) / stream.row_bytes + place) * stream.row_bytes;
    const StreamOffset from = std::max(start, offset + at);
    return {static_cast<std::uint32_t>(from - offset),
            static_cast<std::uint32_t>(std::min(start + stream.row_bytes, offset + end()) - from)};
  }
  [[nodiscard]] ShortDigest digest(std::size_t place) const {
    ShortDigest digest{};
    std::ranges::copy(rows.digests.subspan(place * digest.size(), digest.size()), digest.begin());
    return digest;
  }
};

inline constexpr std::size_t kMostRepairWindowBytes = std::size_t{1} << 28U;

/// What repair covers of one stream.
struct RepairWindow {
  std::uint64_t first_row = 0;
  StreamOffset end = 0;      ///< Bytes from here on count as zeros.
  std::uint8_t classes = 1;  ///< A power of two. A sum takes rows that leave one remainder by it.

  bool operator==(const RepairWindow&) const = default;
};

/// Describes sums that follow its block, and vouches for them. It is the last frame of a block of reports.
struct RepairFrame {
  struct Packet {
    Section section = kFirstSection;
    std::uint8_t row_class = 0;
    ShortDigest digest{};
  };
  struct Sums {
    Flow flow = Flow::kLongSums;
    std::uint32_t first_number = 0;  ///< Of the first packet. The others follow it.
    std::vector<Packet> packets;

    [[nodiscard]] PacketId first(const BlockLabel& label) const {
      return {flow, label.sender(), first_number};
    }
  };
  StreamId stream;
  BySection<RepairWindow> windows;
  Sums long_sums;
  Sums short_sums{Flow::kShortSums};
  BySection<std::uint64_t> short_from{};  ///< The first row of their windows, if there are any.

  [[nodiscard]] RepairWindow window_of(const Sums& sums, Section section) const {
    return sums.flow == Flow::kLongSums ? windows[section]
                                        : RepairWindow{short_from[section], windows[section].end};
  }
};

/// One group's fields for a page's slots: all of them, or a slice where those would be too large.
struct PageFrame {
  Version version = 0;
  PageNumber page = 0;
  GroupIndex group = 0;
  std::uint16_t first_slot = 0;
  std::uint16_t end_slot = kSlotsPerPage;
  ModelId model = 0;
  KeyRange range;  ///< On air for the key group alone, which is never sliced.
  ByteView coded;
};

/// Chosen records in some groups: hot ones with their keys, or those that have gone longest without a
/// rewrite.
struct RowsFrame {
  struct Part {
    GroupIndex group = 0;
    ModelId model = 0;
    ByteView coded;
  };
  Version version = 0;
  std::vector<RecordId> ids;  ///< Ascending, at most kSlotsPerPage. One for each coded row.
  std::vector<Part> parts;    ///< By group.
};

struct ModelFrame {
  GroupIndex group = 0;
  ByteView model;
};

/// For a run of pages in one group: how long each had gone unchanged at `version`.
struct WindowFrame {
  Version version = 0;
  GroupIndex group = 0;
  PageNumber first_page = 0;
  std::vector<Version> span_starts;  ///< At most 16.
  /// For each page, an index into `span_starts`: nothing changed after that version. Four bits each on air.
  std::vector<std::uint8_t> spans;

  /// The version after which a page did not change. Nothing for a page outside the run.
  [[nodiscard]] std::optional<Version> unchanged_since(PageNumber page) const {
    if (page < first_page || page - first_page >= spans.size()) return std::nullopt;
    return span_starts[spans[page - first_page]];
  }
};

/// The old values, in some groups, that the versions after `after`, up to `through`, replaced.
struct HistoryFrame {
  struct Entry {
    Version version = 0;
    GroupIndex group = 0;
    ByteView undo;
  };
  Version after = 0;
  Version through = 0;
  GroupSet groups = 0;
  std::uint32_t part = 0;  ///< A large version takes several frames, which hold no other.
  std::uint32_t parts = 1;
  std::vector<Entry> entries;  ///< By version. One that replaced nothing has none.
  /// It has what differences and masks replaced too, so a snapshot can do without these versions' reports.
  bool complete = false;
};

/// How some groups air, or the hot records. The keys and the first group each have one to themselves. Pages
/// air in the order of their numbers.
struct DiskPlan {
  enum class Kind : std::uint8_t { kPages, kHotRecords, kRows, kLive };
  Kind kind = Kind::kPages;
  GroupSet groups = 0;
  std::uint64_t bytes = 0;  ///< Of all their pages.
  Duration period{};        ///< At the present rate of updates.
};

/// From this version of the schema until that of the next count, the feed had this many fields.
struct FieldCount {
  std::uint32_t schema_version = 0;
  std::size_t fields = 0;

  bool operator==(const FieldCount&) const = default;
};

struct BeaconFrame {
  Version version = 0;  ///< The last one whose report has been sent.
  SchemaPart schema;
  Duration cycle{};
  Duration report_interval{};
  bool replay_pending = false;  ///< The monitors have missed reports, so the servers will send those again.
  PageNumber page_count = 0;
  std::uint64_t record_count = 0;
  std::uint64_t cache_bytes = 0;  ///< The cache that the feed's settings expect terminals to have.
  std::vector<DiskPlan> disks;
  Version history_after = 0;    ///< The values that versions up to this one replaced will not air any more.
  FeedTime latest;              ///< The feed clock at the last commit, whose report may still be queued.
  SetBack set_back{};           ///< Of that commit.
  PageNumber closed_pages = 0;  ///< Of those that `page_count` counts. They do not air.
  /// In ascending order. The last holds up to the version of `schema`.
  std::vector<FieldCount> field_counts;
  std::vector<Ancestor> ancestors;  ///< The latest few of its lineage's.

  [[nodiscard]] PageNumber open_pages() const { return page_count - closed_pages; }
  [[nodiscard]] GroupSet live_groups() const {
    GroupSet groups = 0;
    for (const DiskPlan& disk : disks) groups |= disk.kind == DiskPlan::Kind::kLive ? disk.groups : 0;
    return groups;
  }
};

/// One symbol of the live code. Its frame must fit the body of one packet.
struct SymbolFrame {
  ByteView bytes;
};

/// The layout of the live code's table.
struct TableFrame {
  ByteView bytes;
};

/// Some of a field's list of words, which its schema only says that it has.
struct WordsFrame {
  FieldIndex field = 0;
  SchemaPart part;  ///< Its version is the model_id of the whole list, as if of group 0.
};

using Frame = std::variant<ReportFrame, PageFrame, RowsFrame, ModelFrame, WindowFrame, HistoryFrame,
                           BeaconFrame, RepairFrame, ManifestFrame, SymbolFrame, TableFrame, WordsFrame>;

/// Appends the frame's kind, length and body.
void write_frame(Bytes& payload, const Frame& frame);

/// Takes the next frame, whose views point into the reader's bytes. Gives nothing for a kind that this
/// release does not know. Throws FormatError.
std::optional<Frame> read_frame(Reader& payload);

// These two give the first frame if it is of that kind, and well formed.
std::optional<PageFrame> as_page(ByteView frames);
std::optional<ManifestFrame> as_manifest(ByteView frames);

/// The stream that a frame airs in where each has its own.
BulkStream stream_for(ByteView frame);

ModelId model_id(GroupIndex group, ByteView model);

}  // namespace kestrel::wire
