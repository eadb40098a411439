#include <utility>

#include "format/wire/frames.h"
#include "format/wire/keys.h"

namespace kestrel::wire {
namespace {

void put(Writer& out, const KeyRange& range) {
  out.text(range.lower);
  out.varint(range.upper ? 1 : 0);
  if (range.upper) out.text(*range.upper);
}

void put(Writer& out, Duration span) {
  out.varint(static_cast<std::uint64_t>(std::max(span, Duration{}).count()));
}

void put(Writer& out, const StreamId& stream) {
  out.varint(stream.epoch);
  out.varint(stream.serial);
  out.varint(stream.row_bytes);
}

void put(Writer& out, const ReportFrame& frame) {
  put(out, frame.stream);
  out.varint(frame.section);
  out.varint(frame.version);
  out.varint(frame.offset);
  out.varint(frame.size);
  out.varint(frame.at);
  out.sized(frame.bytes);
  if (!frame.bytes.empty()) return;
  out.varint(frame.rows.bytes);
  out.varint(frame.rows.first_number);
  out.raw(frame.rows.digests);
}

void put(Writer& out, const RepairFrame& frame) {
  put(out, frame.stream);
  for (const RepairWindow& window : frame.windows) {
    out.varint(window.first_row);
    out.varint(window.end - window.first_row * frame.stream.row_bytes);
    out.varint(std::countr_zero(window.classes));
  }
  for (const RepairFrame::Sums* sums : {&frame.long_sums, &frame.short_sums}) {
    out.varint(sums->packets.size());
    if (!sums->packets.empty()) out.varint(sums->first_number);
    for (const RepairFrame::Packet& packet : sums->packets) {
      out.varint(packet.row_class * kSections.size() + packet.section);
      out.raw(packet.digest);
    }
  }
  if (frame.short_sums.packets.empty()) return;
  for (const Section section : kSections)
    out.varint(frame.short_from[section] - frame.windows[section].first_row);
}

void put(Writer& out, const SymbolFrame& frame) { out.raw(frame.bytes); }

void put(Writer& out, const TableFrame& frame) { out.raw(frame.bytes); }

void put(Writer& out, const SchemaPart& part) {
  Bytes schema;
  Writer schema_out(schema);
  schema_out.varint(part.version);
  schema_out.varint(part.size);
  schema_out.varint(part.at);
  schema_out.raw(part.bytes);
  out.sized(schema);
}

void put(Writer& out, const WordsFrame& frame) {
  out.varint(frame.field);
  put(out, frame.part);
}

void put(Writer& out, const ManifestFrame& frame) { write_manifest(out, frame); }

void put(Writer& out, const PageFrame& frame) {
  out.varint(frame.version);
  out.varint(frame.page);
  out.fixed(frame.group);
  out.fixed(static_cast<std::uint8_t>(frame.first_slot));
  out.fixed(static_cast<std::uint8_t>(frame.end_slot - 1));
  out.fixed(frame.model);
  if (frame.group == kKeyGroup) put(out, frame.range);
  out.varint(frame.coded.size());
  out.raw(frame.coded);
}

void put(Writer& out, const RowsFrame& frame) {
  out.varint(frame.version);
  out.varint(frame.ids.size());
  RecordId previous = 0;
  for (const RecordId id : frame.ids) out.varint(id - std::exchange(previous, id));
  out.varint(frame.parts.size());
  for (const RowsFrame::Part& part : frame.parts) {
    out.fixed(part.group);
    out.fixed(part.model);
    out.sized(part.coded);
  }
}

void put(Writer& out, const ModelFrame& frame) {
  out.fixed(frame.group);
  out.sized(frame.model);
}

void put(Writer& out, const WindowFrame& frame) {
  out.varint(frame.version);
  out.fixed(frame.group);
  out.varint(frame.first_page);
  out.varint(frame.span_starts.size());
  for (const Version start : frame.span_starts) out.varint(start);
  out.varint(frame.spans.size());
  for (std::size_t page = 0; page < frame.spans.size(); page += 2) {
    const unsigned high = page + 1 < frame.spans.size() ? frame.spans[page + 1] : 0;
    out.fixed(static_cast<std::uint8_t>(frame.spans[page] | (high << 4U)));
  }
}

void put(Writer& out, const HistoryFrame& frame) {
  out.varint(frame.after);
  out.varint(frame.through - frame.after);
  out.varint(~frame.groups);
  out.varint(frame.part);
  out.varint(frame.parts);
  out.varint(frame.entries.size());
  Version previous = frame.after;
  for (const HistoryFrame::Entry& entry : frame.entries) {
    out.varint(entry.version - std::exchange(previous, entry.version));
    out.fixed(entry.group);
    out.sized(entry.undo);
  }
  out.varint(frame.complete ? 1 : 0);
}

void put(Writer& out, const DiskPlan& disk) {
  out.fixed(static_cast<std::uint8_t>(disk.kind));
  out.varint(disk.groups);
  out.varint(disk.bytes);
  put(out, disk.period);
}

void put(Writer& out, const BeaconFrame& frame) {
  out.varint(frame.version);
  put(out, frame.schema);
  put(out, frame.cycle);
  put(out, frame.report_interval);
  out.varint(frame.replay_pending ? 1 : 0);
  out.varint(frame.page_count);
  out.varint(frame.record_count);
  out.varint(frame.cache_bytes);

  out.varint(frame.disks.size());
  for (const DiskPlan& disk : frame.disks) put(out, disk);
  out.varint(frame.history_after);
  out.fixed(frame.latest.time_since_epoch().count());
  out.varint(frame.set_back.count());
  const bool ends_with_pages = frame.field_counts.empty() && frame.ancestors.empty();
  if (frame.closed_pages > 0 || !ends_with_pages) out.varint(frame.closed_pages);
  if (ends_with_pages) return;
  out.varint(frame.field_counts.size());
  for (const FieldCount& count : frame.field_counts) {
    out.varint(count.schema_version);
    out.varint(count.fields);
  }
  if (frame.ancestors.empty()) return;
  out.varint(frame.ancestors.size());
  for (const Ancestor& ancestor : frame.ancestors) write_ancestor(out, ancestor);
}

}  // namespace

void write_frame(Bytes& payload, const Frame& frame) {
  Bytes body;
  Writer body_out(body);
  std::visit([&](const auto& content) { put(body_out, content); }, frame);
  Writer out(payload);
  out.fixed(static_cast<std::uint8_t>(frame.index() + 1));
  out.sized(body);
}

ModelId model_id(GroupIndex group, ByteView model) {
  const Digest digest = digest_of({{&group, 1}, model});
  return Reader(digest).fixed<ModelId>();
}

}  // namespace kestrel::wire
