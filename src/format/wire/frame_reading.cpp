#include <array>

#include "base/record/commit.h"
#include "base/record/limits.h"
#include "format/wire/frames.h"

namespace kestrel::wire {
namespace {

constexpr std::size_t kMaxSpans = 16;

/// Of things that take at least a byte each.
std::size_t read_count(Reader& in, std::size_t most = SIZE_MAX) {
  return in.bounded(std::min(most, in.remaining()));
}

/// A longer span than a year is taken as a year, so that its multiples cannot overflow.
Duration read_duration(Reader& in) {
  return std::min<Duration>(Duration(static_cast<Duration::rep>(in.bounded(INT64_MAX))),
                            std::chrono::years(1));
}

PageNumber read_page_bound(Reader& in) { return in.bounded<PageNumber>(kMaxPages); }

GroupIndex checked_group(std::uint8_t group) {
  if (group >= kMaxGroups) throw FormatError("a frame names a group past the limit");
  return group;
}

GroupIndex read_group(Reader& in) { return checked_group(in.fixed<GroupIndex>()); }

KeyRange read_range(Reader& in) {
  KeyRange range{.lower = std::string(in.text())};
  if (in.bounded(1) == 1) range.upper = in.text();
  return range;
}

Frame read_report(Reader& in) {
  const ReportFrame frame{.version = in.varint(),
                          .part = in.bounded<std::uint32_t>(),
                          .parts = in.bounded<std::uint32_t>(kMaxReportBytes),
                          .bytes = in.sized()};
  if (frame.part >= frame.parts) throw FormatError("a report's part is past its count");
  return frame;
}

Frame read_page(Reader& in) {
  PageFrame frame{.version = in.varint(),
                  .page = in.bounded<PageNumber>(kMaxPages - 1),
                  .group = read_group(in),
                  .model = in.fixed<ModelId>()};
  if (frame.group == kKeyGroup) frame.range = read_range(in);
  frame.coded = in.sized();
  return frame;
}

Frame read_rows(Reader& in) {
  constexpr RecordId kLastId = kMaxPages * kSlotsPerPage - 1;
  RowsFrame frame{.version = in.varint()};
  RecordId id = 0;
  for (auto left = read_count(in, kSlotsPerPage); left > 0; --left) {
    const auto step = in.bounded<RecordId>(kLastId - id);
    if (step == 0 && !frame.ids.empty()) throw FormatError("a rows frame repeats an id");
    frame.ids.push_back(id += step);
  }
  for (auto left = read_count(in, kMaxGroups); left > 0; --left) {
    frame.parts.push_back({.group = read_group(in), .model = in.fixed<ModelId>(), .coded = in.sized()});
  }
  return frame;
}

Frame read_model(Reader& in) { return ModelFrame{.group = read_group(in), .model = in.sized()}; }

Frame read_window(Reader& in) {
  WindowFrame frame{.version = in.varint(), .group = read_group(in), .first_page = read_page_bound(in)};
  for (auto left = read_count(in, kMaxSpans); left > 0; --left) frame.span_starts.push_back(in.varint());
  const std::size_t pages = in.bounded(kMaxPages - frame.first_page);
  const ByteView packed = in.raw((pages + 1) / 2);
  frame.spans.resize(pages);
  for (std::size_t page = 0; page < pages; ++page) {
    frame.spans[page] = (packed[page / 2] >> (page % 2 * 4)) & 0x0FU;
    if (frame.spans[page] >= frame.span_starts.size()) throw FormatError("a window names no span");
  }
  return frame;
}

Frame read_history(Reader& in) {
  HistoryFrame frame{.mark = in.varint(), .version = in.varint(), .range = read_range(in)};
  for (auto left = read_count(in); left > 0; --left) {
    Row& row = frame.displaced.emplace_back(in.text(), Row{}).second;
    for (auto fields = read_count(in, kMaxFields); fields > 0; --fields) row.push_back(read_value(in));
  }
  frame.undo = in.sized();
  return frame;
}

DiskPlan read_disk(Reader& in) {
  return {.kind = static_cast<DiskPlan::Kind>(in.fixed<std::uint8_t>()),
          .group = read_group(in),
          .first_page = read_page_bound(in),
          .end_page = read_page_bound(in),
          .period = read_duration(in)};
}

Frame read_beacon(Reader& in) {
  BeaconFrame frame{.version = in.varint()};
  Reader schema(in.sized());
  frame.schema = read_schema(schema);
  frame.cycle = read_duration(in);
  frame.report_interval = read_duration(in);
  frame.repeat_delay = read_duration(in);
  frame.page_count = read_page_bound(in);
  frame.record_count = in.varint();
  for (const std::uint8_t group : in.sized()) frame.keep_order.push_back(checked_group(group));
  for (auto left = read_count(in); left > 0; --left) frame.disks.push_back(read_disk(in));
  for (auto left = read_count(in); left > 0; --left) {
    frame.marks.push_back({.version = in.varint(), .time = read_feed_time(in)});
  }
  frame.latest = read_feed_time(in);
  return frame;
}

/// A frame's kind on air is one more than its place here, and in Frame.
constexpr std::array kReaders{read_report, read_page,    read_rows,  read_model,
                              read_window, read_history, read_beacon};
static_assert(kReaders.size() == std::variant_size_v<Frame>);

}  // namespace

std::optional<Frame> read_frame(Reader& payload) {
  const std::size_t kind = payload.fixed<std::uint8_t>();
  Reader body(payload.sized());
  if (kind == 0 || kind > kReaders.size()) return std::nullopt;
  return kReaders[kind - 1](body);
}

}  // namespace kestrel::wire
