#include "tools/inspect/format1_frames.h"

#include <array>

namespace kestrel::inspect::format1 {
namespace {

using Fact = decltype(AirUse::fact);

constexpr std::uint32_t kRecordsInAPage = 256;
constexpr std::uint8_t kGroupOfKeys = 0;
constexpr std::uint8_t kHotDisk = 1;

/// A longer span than a year is taken as a year, so that its multiples cannot overflow.
Duration read_span(Reader& in) {
  return Duration(std::min<std::uint64_t>(in.varint(), Duration(std::chrono::years(1)).count()));
}

Fact read_report(Reader& in) { return ReportAired{in.varint(), in.bounded<std::uint32_t>()}; }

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

Fact read_beacon(Reader& in) {
  in.varint();  // The last version sent.
  Reader schema(in.sized());
  schema.varint();  // Its format.
  BeaconAired beacon{schema.bounded<std::uint32_t>(), read_span(in), read_span(in)};
  in.varint();  // The delay of repeats.
  beacon.page_count = in.bounded<std::uint32_t>();
  beacon.record_count = in.varint();
  in.sized();  // The order in which terminals keep groups.
  for (auto left = in.varint(); left > 0; --left) {
    beacon.disks.push_back({in.fixed<std::uint8_t>() == kHotDisk, in.fixed<std::uint8_t>(),
                            in.bounded<std::uint32_t>(), in.bounded<std::uint32_t>(), read_span(in)});
  }
  beacon.marks.emplace();
  for (auto left = in.varint(); left > 0; --left) {
    beacon.marks->push_back(in.varint());
    in.fixed<std::int64_t>();  // Its time.
  }
  return beacon;
}

Fact skip(Reader& /*in*/) { return {}; }

struct Kind {
  std::string_view use;
  Fact (*read)(Reader&);
};

/// By a frame's first byte.
constexpr std::array<Kind, 8> kKinds{{{"unknown_frames", skip},
                                      {"reports", read_report},
                                      {"pages", read_page},
                                      {"rows", read_rows},
                                      {"models", skip},
                                      {"windows", skip},
                                      {"history", skip},
                                      {"beacons", read_beacon}}};

}  // namespace

bool read_frames(ByteView payload, std::vector<AirUse>& uses) {
  try {
    for (Reader in(payload); !in.done();) {
      const std::size_t before = in.remaining();
      const std::size_t number = in.fixed<std::uint8_t>();
      const Kind& kind = kKinds[number < kKinds.size() ? number : 0];
      Reader body(in.sized());
      uses.push_back({kind.use, before - in.remaining(), kind.read(body)});
    }
  } catch (const FormatError&) {
    return false;
  }
  return true;
}

}  // namespace kestrel::inspect::format1
