#include "format/wire/frames.h"

#include <gmock/gmock.h>

#include "format/wire/packet.h"

namespace kestrel::wire {
namespace {

using namespace std::chrono_literals;

constexpr StreamId kStream{.epoch = 3, .serial = 1, .row_bytes = 100};

Bytes written(const Frame& frame) {
  Bytes bytes;
  write_frame(bytes, frame);
  return bytes;
}

std::vector<Frame> one_of_each() {
  const ByteView coded = as_bytes("coded");
  const Schema schema{.fields = {{.name = "key"}, {.name = "bid", .type = FieldType::kInt}},
                      .groups = {{0}, {1}}};
  return {
      ReportFrame{kStream, kOtherSection, 1ULL << 40U, 300, 9, 4, coded},
      PageFrame{.version = 7, .page = 300, .group = 0, .model = 99, .range = {"a", "b"}, .coded = coded},
      RowsFrame{.version = 7, .ids = {0, 5, 70'000}, .parts = {{0, 1, coded}, {2, 3, {}}}},
      ModelFrame{.group = 3, .model = coded},
      WindowFrame{.version = 9, .group = 1, .first_page = 4, .span_starts = {8, 2}, .spans = {1, 0, 1}},
      HistoryFrame{
          .after = 3, .through = 9, .groups = ~only(1), .entries = {{5, 2, coded}, {9, 0, as_bytes("u")}}},
      BeaconFrame{.version = 9,
                  .schema = whole_schema(schema),
                  .cycle = 40s,
                  .report_interval = 25ms,
                  .page_count = 5,
                  .disks = {{.groups = 6, .bytes = 5000, .period = 19s}},
                  .history_after = 4,
                  .latest = FeedTime(5s),
                  .set_back = 3s},
      RepairFrame{kStream,
                  {{{2, 250, 4}, {0, 7, 1}}},
                  {Flow::kLongSums, 6, {{kFirstSection, 3, {0xAA}}}},
                  {Flow::kShortSums, 8, {{kOtherSection, 0, {0xBB}}}},
                  {2, 0}},
      ManifestFrame{2,
                    100,
                    {{kQuickStream, {50, 30, 40, 2, 10, 5}}, {kLooseStream, {7, 6, 8, 1, 4, 3}}},
                    9,
                    {{kLooseStream, 0, 0, {0xAA}}, {kQuickStream, 2, 0x0403'0201, {0xBB}}}},
  };
}

TEST(Frames, ComeBackAsWritten) {
  for (const Frame& frame : one_of_each()) {
    const Bytes bytes = written(frame);
    Reader in(bytes);
    EXPECT_EQ(written(read_frame(in).value_or(Frame{})), bytes);
    EXPECT_TRUE(in.done());
  }
}

TEST(Frames, FollowTheDocumentedLayout) {
  const std::vector<Frame> frames = one_of_each();
  EXPECT_EQ(written(frames[1]), (Bytes{2, 21,  7, 0xAC, 2,   0, 0,   255, 99,  0,   0,  0,
                                       1, 'a', 1, 1,    'b', 5, 'c', 'o', 'd', 'e', 'd'}));
  EXPECT_EQ(written(frames[4]), (Bytes{5, 9, 9, 1, 4, 2, 8, 2, 3, 0x01, 0x01}));
  EXPECT_EQ(written(frames[0]), (Bytes{1,    20,   3, 1, 100, 1, 0x80, 0x80, 0x80, 0x80, 0x80,
                                       0x20, 0xAC, 2, 9, 4,   5, 'c',  'o',  'd',  'e',  'd'}));
  EXPECT_EQ(written(frames[5]),
            (Bytes{6, 19, 3, 6, 2, 0, 1, 2, 2, 2, 5, 'c', 'o', 'd', 'e', 'd', 4, 0, 1, 'u', 0}));
  Bytes repair{8, 49, 3, 1, 100, 2, 50, 2, 0, 7, 0, 1, 6, 6, 0xAA};
  repair.resize(repair.size() + 15);
  repair.insert(repair.end(), {1, 8, 1, 0xBB});
  repair.resize(repair.size() + 17);
  EXPECT_EQ(written(frames[7]), repair);
  Bytes manifest{9, 57, 2, 100, 2, 0, 50, 30, 40, 2, 10, 5, 2, 7, 6, 8, 1, 4, 3, 9, 2, 2, 0xAA};
  manifest.resize(manifest.size() + 15);
  manifest.insert(manifest.end(), {32, 1, 2, 3, 4, 0xBB});
  manifest.resize(manifest.size() + 15);
  EXPECT_EQ(written(frames[8]), manifest);
  const Bytes packet = write_packet({{Flow::kBulk, 9, 0xFF01'0203}, as_bytes("x"), 5});
  EXPECT_EQ(Bytes(packet.begin() + 4, packet.end()), (Bytes{4, 5, 7, 9, 3, 2, 1, 255, 'x'}));
}

TEST(Frames, UnknownKindsAndAddedFieldsAreSkipped) {
  const Bytes bytes{200, 2, 1, 1, 4, 4, 3, 1, 'm', 42};
  Reader in(bytes);
  EXPECT_FALSE(read_frame(in));
  EXPECT_EQ(as_text(std::get<ModelFrame>(read_frame(in).value_or(Frame{})).model), "m");
  EXPECT_TRUE(in.done());
}

TEST(Frames, ABeaconMayEndWithItsClosedPages) {
  for (const PageNumber closed : {0, 2}) {
    Bytes payload;
    write_frame(payload, BeaconFrame{.page_count = 5, .closed_pages = closed});
    Reader in(payload);
    EXPECT_EQ(std::get<BeaconFrame>(read_frame(in).value()).open_pages(), 5 - closed);
  }
}

TEST(Frames, ABeaconMayEndWithCountsOfFieldsInOrder) {
  const auto heard = [](const std::vector<FieldCount>& counts) {
    const Bytes payload = written(BeaconFrame{.schema = {.version = 9}, .field_counts = counts});
    Reader in(payload);
    return std::get<BeaconFrame>(read_frame(in).value()).field_counts;
  };
  const std::vector<FieldCount> counts{{1, 5}, {4, 6}, {9, 200}};
  EXPECT_EQ(heard(counts), counts);
  EXPECT_THROW(heard({{4, 5}, {4, 6}}), FormatError);
  EXPECT_THROW(heard({{1, 6}, {4, 6}}), FormatError);
  EXPECT_THROW(heard({{10, 6}}), FormatError);
}

TEST(Frames, ABeaconMayEndWithAncestors) {
  const std::vector<Ancestor> ancestors{{7, 100, UINT64_MAX, 3}, {9, 200, 1, 4}};
  const Bytes payload = written(BeaconFrame{.ancestors = ancestors});
  Reader in(payload);
  EXPECT_EQ(std::get<BeaconFrame>(read_frame(in).value()).ancestors, ancestors);
}

TEST(Frames, ABodyCutShortIsRefused) {
  for (const Frame& frame : one_of_each()) {
    Bytes bytes = written(frame);
    ASSERT_LT(bytes[1], 0x80);
    while (bytes[1] > 0) {
      bytes.pop_back();
      --bytes[1];
      Reader in(bytes);
      EXPECT_THROW(read_frame(in), FormatError);
    }
  }
}

TEST(Frames, ALargeReportsRowsEndWhereThoseOfItsStreamDo) {
  const Bytes digests(2 * sizeof(ShortDigest), 0xAA);
  const Bytes bytes = written(ReportFrame{kStream, kFirstSection, 5, 70, 127, 7, {}, {120, 9, digests}});
  Bytes documented{1, 43, 3, 1, 100, 0, 5, 70, 127, 7, 0, 120, 9};
  documented.resize(documented.size() + 2 * sizeof(ShortDigest), 0xAA);
  EXPECT_EQ(bytes, documented);
  Reader in(bytes);
  const auto frame = std::get<ReportFrame>(read_frame(in).value());
  ASSERT_EQ(frame.row_count(), 2);
  EXPECT_EQ(std::pair(frame.row(0).at, frame.row(0).size), std::pair(7U, 23U));
  EXPECT_EQ(std::pair(frame.row(1).at, frame.row(1).size), std::pair(30U, 97U));
  EXPECT_TRUE(frame.ends_report());
}

TEST(Frames, ImpossibleValuesAreRefused) {
  for (const Frame& frame : std::vector<Frame>{
           ReportFrame{.stream = kStream, .version = 1, .size = 2, .at = 2, .bytes = as_bytes("x")},
           ReportFrame{.version = 1, .size = 1, .bytes = as_bytes("x")},
           RepairFrame{.stream = kStream, .windows = {{{.classes = 0}}}},
           ReportFrame{.stream = kStream, .version = 1, .size = 2},
           ReportFrame{.stream = kStream, .version = 1, .size = 2, .rows = {.bytes = 2}},
           RepairFrame{.stream = kStream, .long_sums = {.packets = {{.row_class = 1}}}},
           HistoryFrame{.through = 1, .part = 1}, HistoryFrame{.through = 1, .entries = {{1, 64}}},
           HistoryFrame{.through = 2, .parts = 2}, HistoryFrame{.through = 1, .entries = {{2}}},
           HistoryFrame{.through = 1, .entries = {{0}}}, PageFrame{.first_slot = 1},
           PageFrame{.group = 1, .first_slot = 9, .end_slot = 9}, PageFrame{.page = 1U << 20U},
           PageFrame{.group = 64}, RowsFrame{.ids = {4, 4}}, RowsFrame{.ids = {4, 3}},
           WindowFrame{.spans = {0}}}) {
    const Bytes bytes = written(frame);
    Reader in(bytes);
    EXPECT_THROW(read_frame(in), FormatError);
  }
}

}  // namespace
}  // namespace kestrel::wire
