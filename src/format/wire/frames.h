// The frames that blocks carry. Each is a fact about one history, true whenever it arrives.
#pragma once

#include <variant>

#include "base/record/changes.h"
#include "base/record/schema.h"

namespace kestrel::wire {

/// A hash of a serialized page model.
using ModelId = std::uint32_t;

/// One piece of a commit's bytes. A version is always cut the same way, whoever sends it.
struct ReportFrame {
  Version version = 0;
  std::uint32_t part = 0;
  std::uint32_t parts = 1;
  ByteView bytes;
};

/// Every slot of one page, in one group.
struct PageFrame {
  Version version = 0;
  PageNumber page = 0;
  GroupIndex group = 0;
  ModelId model = 0;
  KeyRange range;  ///< On air for the key group alone.
  ByteView coded;
};

/// Chosen records in some groups: hot ones with their keys, or those of a page that are due.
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
};

/// How the records of a key range stood at a mark, where they have changed between it and `version`.
struct HistoryFrame {
  Version mark = 0;
  Version version = 0;
  KeyRange range;
  /// Keys listed, removed or moved since the mark. Each row is the record at the mark, or empty if absent.
  std::vector<std::pair<std::string, Row>> displaced;
  /// Coded changes: absolute edits that give back every field edited since the mark in the other records.
  ByteView undo;
};

struct Mark {
  Version version = 0;
  FeedTime time;
};

/// One disk of the schedule: some pages of one group, or the hot records.
struct DiskPlan {
  enum class Kind : std::uint8_t { kKeptPages, kHotRecords, kUnkeptPages };
  Kind kind = Kind::kKeptPages;
  GroupIndex group = 0;
  PageNumber first_page = 0;
  PageNumber end_page = 0;
  Duration period{};
};

struct BeaconFrame {
  Version version = 0;  ///< The last one whose report has been sent.
  Schema schema;
  Duration cycle{};
  Duration report_interval{};
  Duration repeat_delay{};  ///< How long after a report it may still come again. Zero if it will not.
  PageNumber page_count = 0;
  std::uint64_t record_count = 0;
  std::vector<GroupIndex> keep_order;  ///< Terminals keep groups in this order, and low pages before high.
  std::vector<DiskPlan> disks;
  std::vector<Mark> marks;  ///< Those with history on air, oldest first.
  FeedTime latest;          ///< The stamp of the last commit, whose report may still be queued.
};

using Frame =
    std::variant<ReportFrame, PageFrame, RowsFrame, ModelFrame, WindowFrame, HistoryFrame, BeaconFrame>;

/// Appends the frame's kind, length and body.
void write_frame(Bytes& payload, const Frame& frame);

/// Takes the next frame, whose views point into the reader's bytes. Gives nothing for a kind that this
/// release does not know. Throws FormatError.
std::optional<Frame> read_frame(Reader& payload);

ModelId model_id(GroupIndex group, ByteView model);

}  // namespace kestrel::wire
