#include <array>

#include "base/record/commit.h"
#include "base/record/limits.h"
#include "format/wire/frames.h"
#include "format/wire/page_heading.h"

namespace kestrel::wire {
namespace {

constexpr std::size_t kMaxSpans = 16;
constexpr std::size_t kLeastRowBytes = 64;
constexpr unsigned kMostRepairClassBits = 7;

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
  const auto bound = [&] { return std::string(as_text(in.raw(in.bounded(kMaxKeyBytes)))); };
  KeyRange range{.lower = bound()};
  if (in.bounded(1) == 1) range.upper = bound();
  return range;
}

/// Low enough that no sum of versions or offsets overflows.
std::uint64_t read_position(Reader& in) { return in.bounded<std::uint64_t>(std::uint64_t{1} << 60U); }

Section read_section(Reader& in) { return static_cast<Section>(in.bounded(kOtherSection)); }

StreamId read_stream(Reader& in) {
  const StreamId stream{.epoch = in.bounded<Epoch>(),
                        .serial = in.bounded<std::uint32_t>(),
                        .row_bytes = in.bounded<std::uint16_t>(kMaxPacketBytes)};
  if (stream.row_bytes < kLeastRowBytes) throw FormatError("a stream's rows are too short");
  return stream;
}

Frame read_report(Reader& in) {
  ReportFrame frame{.stream = read_stream(in),
                    .section = read_section(in),
                    .version = read_position(in),
                    .offset = read_position(in),
                    .size = in.bounded<std::uint32_t>(kMaxSectionBytes),
                    .at = in.bounded<std::uint32_t>(),
                    .bytes = in.sized()};
  if (frame.bytes.empty()) {
    frame.rows.bytes = in.bounded<std::uint32_t>();
    frame.rows.first_number = in.bounded<std::uint32_t>();
  }
  if (frame.version == 0 || frame.end() == frame.at || frame.end() > frame.size)
    throw FormatError("a report's part lies outside it");
  if (frame.row_count() > kMostRowsInPart) throw FormatError("a report's part has too many rows");
  frame.rows.digests = in.raw(frame.row_count() * sizeof(ShortDigest));
  return frame;
}

Frame read_repair(Reader& in) {
  RepairFrame frame{.stream = read_stream(in)};
  for (RepairWindow& window : frame.windows) {
    window.first_row = in.bounded<std::uint64_t>((std::uint64_t{1} << 60U) / frame.stream.row_bytes);
    window.end = window.first_row * frame.stream.row_bytes + in.bounded(kMostRepairWindowBytes);
    window.classes = 1U << in.bounded<unsigned>(kMostRepairClassBits);
  }
  for (RepairFrame::Sums* sums : {&frame.long_sums, &frame.short_sums}) {
    sums->packets.resize(read_count(in, in.remaining() / sizeof(ShortDigest)));
    if (!sums->packets.empty()) sums->first_number = in.bounded<std::uint32_t>();
    for (RepairFrame::Packet& packet : sums->packets) {
      const auto role = in.bounded<std::uint8_t>();
      packet = {static_cast<Section>(role % kSections.size()),
                static_cast<std::uint8_t>(role / kSections.size())};
      if (packet.row_class >= frame.window_of(*sums, packet.section).classes)
        throw FormatError("a sum is of a class that its window lacks");
      std::ranges::copy(in.raw(packet.digest.size()), packet.digest.begin());
    }
  }
  if (frame.short_sums.packets.empty()) return frame;
  for (const Section section : kSections) {
    const RepairWindow& window = frame.windows[section];
    frame.short_from[section] =
        window.first_row + in.bounded(window.end / frame.stream.row_bytes - window.first_row);
  }
  return frame;
}

Frame read_symbol(Reader& in) { return SymbolFrame{in.rest()}; }

Frame read_table(Reader& in) { return TableFrame{in.rest()}; }

Frame read_manifest_frame(Reader& in) { return read_manifest(in); }

PageFrame read_page_heading(Reader& in) {
  PageFrame frame{.version = read_position(in),
                  .page = in.bounded<PageNumber>(kMaxPages - 1),
                  .group = read_group(in),
                  .first_slot = in.fixed<std::uint8_t>(),
                  .end_slot = static_cast<std::uint16_t>(in.fixed<std::uint8_t>() + 1),
                  .model = in.fixed<ModelId>()};
  const std::size_t slots = frame.end_slot - std::min(frame.first_slot, frame.end_slot);
  if (slots == 0 || (frame.group == kKeyGroup && slots != kSlotsPerPage))
    throw FormatError("a page has an impossible range of slots");
  return frame;
}

Frame read_page(Reader& in) {
  PageFrame frame = read_page_heading(in);
  if (frame.group == kKeyGroup) frame.range = read_range(in);
  frame.coded = in.raw(in.bounded(kMaxCodedPageBytes));
  return frame;
}

Frame read_rows(Reader& in) {
  constexpr RecordId kLastId = kMaxPages * kSlotsPerPage - 1;
  RowsFrame frame{.version = read_position(in)};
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
  WindowFrame frame{.version = read_position(in), .group = read_group(in), .first_page = read_page_bound(in)};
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
  HistoryFrame frame{.after = read_position(in)};
  frame.through = frame.after + in.bounded<std::uint32_t>();
  frame.groups = ~in.varint();
  frame.part = in.bounded<std::uint32_t>();
  frame.parts = in.bounded<std::uint32_t>();
  if (frame.part >= frame.parts || (frame.parts > 1 && frame.through != frame.after + 1))
    throw FormatError("a part of the history is out of place");
  Version version = frame.after;
  for (auto left = read_count(in); left > 0; --left) {
    version += in.bounded(frame.through - version);
    if (version == frame.after) throw FormatError("an old value is outside its frame's versions");
    frame.entries.push_back({version, read_group(in), in.sized()});
  }
  frame.complete = in.bounded(1) != 0;
  return frame;
}

DiskPlan read_disk(Reader& in) {
  return {.kind = static_cast<DiskPlan::Kind>(in.fixed<std::uint8_t>()),
          .groups = in.varint(),
          .bytes = read_position(in),
          .period = read_duration(in)};
}

SchemaPart read_schema_part(Reader in) {
  SchemaPart part{.version = in.bounded<std::uint32_t>(), .size = in.bounded<std::uint32_t>(kMaxSchemaBytes)};
  part.at = in.bounded<std::uint32_t>(part.size);
  const ByteView bytes = in.rest();
  if (bytes.size() > part.size - part.at) throw FormatError("a part of the schema runs past its end");
  part.bytes.assign(bytes.begin(), bytes.end());
  return part;
}

std::vector<FieldCount> read_field_counts(Reader& in, std::uint32_t schema_version) {
  std::vector<FieldCount> counts;
  FieldCount last;
  for (auto left = in.bounded(kMaxFields); left > 0; --left) {
    const FieldCount count{in.bounded<std::uint32_t>(schema_version), in.bounded(kMaxFields)};
    if (count.schema_version <= last.schema_version || count.fields <= last.fields)
      throw FormatError("a beacon's counts of fields are out of order");
    counts.push_back(count);
    last = count;
  }
  return counts;
}

Frame read_words(Reader& in) {
  return WordsFrame{in.bounded<FieldIndex>(kMaxFields - 1), read_schema_part(Reader(in.sized()))};
}

Frame read_beacon(Reader& in) {
  BeaconFrame frame{.version = in.varint(), .schema = read_schema_part(Reader(in.sized()))};
  frame.cycle = read_duration(in);
  frame.report_interval = read_duration(in);
  frame.replay_pending = in.bounded(1) == 1;
  frame.page_count = read_page_bound(in);
  frame.record_count = in.varint();
  frame.cache_bytes = in.varint();
  for (auto left = read_count(in); left > 0; --left) frame.disks.push_back(read_disk(in));
  frame.history_after = in.varint();
  frame.latest = read_feed_time(in);
  frame.set_back = read_set_back(in);
  if (!in.done()) frame.closed_pages = in.bounded<PageNumber>(frame.page_count);
  if (!in.done()) frame.field_counts = read_field_counts(in, frame.schema.version);
  for (auto left = in.done() ? 0 : read_count(in); left > 0; --left)
    frame.ancestors.push_back(read_ancestor(in));
  return frame;
}

/// A frame's kind on air is one more than its place here, and in Frame.
constexpr std::array kReaders{read_report,         read_page,    read_rows,   read_model,
                              read_window,         read_history, read_beacon, read_repair,
                              read_manifest_frame, read_symbol,  read_table,  read_words};
static_assert(kReaders.size() == std::variant_size_v<Frame>);

template <typename Kind>
bool begins_with(ByteView frames) {
  return !frames.empty() && frames.front() == Frame(Kind{}).index() + 1;
}

template <typename Kind>
std::optional<Kind> first_as(ByteView frames) {
  if (!begins_with<Kind>(frames)) return std::nullopt;
  try {
    Reader in(frames);
    return std::get<Kind>(read_frame(in).value());
  } catch (const FormatError&) {
    return std::nullopt;
  }
}

}  // namespace

std::optional<PageFrame> as_page(ByteView frames) { return first_as<PageFrame>(frames); }

std::optional<PageHeading> peek_page(ByteView start_of_frame) try {
  if (!begins_with<PageFrame>(start_of_frame)) return std::nullopt;
  Reader in(start_of_frame.subspan(1));
  const std::size_t body = in.bounded(kMaxFrameBytes);
  const std::size_t prefix = start_of_frame.size() - in.remaining();
  return PageHeading{read_page_heading(in), prefix + body};
} catch (const FormatError&) {
  return std::nullopt;
}

std::optional<ManifestFrame> as_manifest(ByteView frames) { return first_as<ManifestFrame>(frames); }

BulkStream stream_for(ByteView frame) {
  if (const std::optional<PageFrame> page = as_page(frame)) return stream_of(page->group);
  return begins_with<SymbolFrame>(frame) ? kLiveStream : kLooseStream;
}

std::optional<Frame> read_frame(Reader& payload) {
  const std::size_t kind = payload.fixed<std::uint8_t>();
  Reader body(payload.sized());
  if (kind == 0 || kind > kReaders.size()) return std::nullopt;
  return kReaders[kind - 1](body);
}

}  // namespace kestrel::wire
