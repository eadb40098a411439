#include "tools/inspect/released_frames.h"

#include <algorithm>

#include "base/record/section.h"

namespace kestrel::inspect::released {
namespace {

using Fact = decltype(AirUse::fact);

constexpr std::uint32_t kRecordsInAPage = 256;
constexpr std::uint8_t kGroupOfKeys = 0;
constexpr std::uint8_t kCachedDisk = 0;
constexpr std::uint8_t kHotDisk = 1;

/// The IP, UDP and packet headers of a packet outside a block.
std::size_t loose_header_bytes(std::uint8_t format) { return format == 2 ? 49 : 48; }

/// A longer span than a year is taken as a year, so that its multiples cannot overflow.
Duration read_span(Reader& in) {
  return Duration(std::min<std::uint64_t>(in.varint(), Duration(std::chrono::years(1)).count()));
}

void skip_numbers(Reader& in, int count) {
  while (count-- > 0) in.varint();
}

AirUse read_report(std::uint8_t format, Reader& in) {
  if (format == 1) return {.name = "reports", .fact = ReportAired{in.varint(), in.bounded<std::uint32_t>()}};
  skip_numbers(in, 2);  // The rest of the stream's id.
  const std::size_t row_bytes = std::max<std::size_t>(in.bounded<std::uint16_t>(), 1);
  const auto section = in.bounded<std::uint8_t>();
  ReportAired report{in.varint(), in.varint(), section};
  in.varint();  // The report's size.
  report.part += in.varint();
  AirUse use{.name = "reports", .fact = report};
  if (format == 3 && in.sized().empty()) {
    const std::size_t bytes = in.bounded<std::uint32_t>();
    const std::size_t rows = (report.part % row_bytes + bytes + row_bytes - 1) / row_bytes;
    use.bytes_beside = bytes + rows * loose_header_bytes(format);
  }
  return use;
}

/// The air that the packets take for which a repair frame vouches.
std::size_t read_repair_bytes(std::uint8_t format, Reader& in) {
  skip_numbers(in, 2);  // The rest of the stream's id.
  const std::size_t row_bytes = in.bounded<std::uint16_t>();
  skip_numbers(in, 7);  // Both windows, and the first packet's number.
  return in.bounded<std::uint16_t>() * (loose_header_bytes(format) + row_bytes);
}

Fact read_page(Reader& in) {
  return PageAired{in.varint(), in.bounded<std::uint32_t>(), {in.fixed<std::uint8_t>()}};
}

/// Rows with their keys belong to the hot disk. Rows without stand in for their page.
Fact read_rows(Reader& in) {
  HotRecordsAired rows{in.varint()};
  std::uint32_t id = 0;
  for (auto left = in.bounded(kRecordsInAPage); left > 0; --left)
    rows.ids.push_back(id += in.bounded<std::uint32_t>());
  std::vector<std::uint8_t> groups;
  for (auto left = in.varint(); left > 0; --left) {
    groups.push_back(in.fixed<std::uint8_t>());
    in.fixed<std::uint32_t>();  // The model.
    in.sized();                 // The coded rows.
  }
  if (rows.ids.empty() || groups.empty()) return {};
  if (groups.front() == kGroupOfKeys) return rows;
  return PageAired{rows.version, rows.ids.front() / kRecordsInAPage, std::move(groups)};
}

BeaconAired with_disks_by_groups(BeaconAired beacon, Version version, Reader& in) {
  beacon.cache = CachePlan{in.varint()};
  for (auto left = in.varint(); left > 0; --left) {
    const bool hot = in.fixed<std::uint8_t>() == kHotDisk;
    GroupSet groups = in.varint();
    in.varint();  // The bytes of their pages.
    const Duration period = read_span(in);
    if (hot) beacon.disks.push_back({.hot = true, .period = period});
    while (groups != 0) beacon.disks.push_back({false, take_lowest(groups), 0, beacon.page_count, period});
  }
  beacon.history_versions = version - std::min(version, in.varint());
  return beacon;
}

Fact read_beacon(std::uint8_t format, Reader& in) {
  const Version version = in.varint();
  Reader schema(in.sized());
  if (format < 3) schema.varint();  // Its format.
  BeaconAired beacon{schema.bounded<std::uint32_t>(), read_span(in), read_span(in)};
  in.varint();  // The delay of repeats, or whether a replay is pending.
  beacon.page_count = in.bounded<std::uint32_t>();
  beacon.record_count = in.varint();
  if (format == 3) return with_disks_by_groups(std::move(beacon), version, in);
  if (format > 1) beacon.cache = CachePlan{in.varint(), in.varint()};
  in.sized();  // The order in which terminals keep groups.
  for (auto left = in.varint(); left > 0; --left) {
    const auto kind = in.fixed<std::uint8_t>();
    beacon.disks.push_back({kind == kHotDisk, in.fixed<std::uint8_t>(), in.bounded<std::uint32_t>(),
                            in.bounded<std::uint32_t>(), read_span(in)});
    if (format > 1) beacon.disks.back().cached = kind == kCachedDisk;
  }
  auto left = in.varint();
  if (format == 1) {
    for (beacon.marks.emplace(); left > 0; --left) {
      beacon.marks->push_back(in.varint());
      in.fixed<std::int64_t>();  // Its time.
    }
    return beacon;
  }
  Version history_after = left == 0 ? version : 0;
  for (; left > 0; --left) {
    in.varint();  // The page that divides a group's two plans.
    history_after = std::max({history_after, in.varint(), in.varint()});
  }
  beacon.history_versions = version - std::min(version, history_after);
  return beacon;
}

AirUse read_use(std::uint8_t format, std::uint8_t kind, Reader body) {
  switch (kind) {
    case 1:
      return read_report(format, body);
    case 2:
      return {.name = "pages", .fact = read_page(body)};
    case 3:
      return {.name = "rows", .fact = read_rows(body)};
    case 4:
      return {"models"};
    case 5:
      return {"windows"};
    case 6:
      return {"history"};
    case 7:
      return {.name = "beacons", .fact = read_beacon(format, body)};
    case 8:
      return {.name = "repair", .bytes_beside = read_repair_bytes(format, body)};
    case kManifestKind:
      return {"signatures"};
    default:
      return {"unknown_frames"};
  }
}

}  // namespace

bool read_frames(std::uint8_t format, ByteView payload, std::vector<AirUse>& uses) {
  try {
    for (Reader in(payload); !in.done();) {
      const std::size_t before = in.remaining();
      const auto kind = in.fixed<std::uint8_t>();
      uses.push_back(read_use(format, kind, Reader(in.sized())));
      uses.back().bytes = before - in.remaining();
    }
  } catch (const FormatError&) {
    return false;
  }
  return true;
}

}  // namespace kestrel::inspect::released
