#include "format/wire/frames.h"

#include <gmock/gmock.h>

#include "format/wire/packet.h"

namespace kestrel::wire {
namespace {

using namespace std::chrono_literals;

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
      ReportFrame{.version = 1ULL << 40U, .part = 2, .parts = 3, .bytes = coded},
      PageFrame{.version = 7, .page = 300, .group = 0, .model = 99, .range = {"a", "b"}, .coded = coded},
      RowsFrame{.version = 7, .ids = {0, 5, 70'000}, .parts = {{0, 1, coded}, {2, 3, {}}}},
      ModelFrame{.group = 3, .model = coded},
      WindowFrame{.version = 9, .group = 1, .first_page = 4, .span_starts = {8, 2}, .spans = {1, 0, 1}},
      HistoryFrame{.mark = 3, .version = 9, .displaced = {{"a", {}}, {"b", {"b", -5, {}}}}, .undo = coded},
      BeaconFrame{.version = 9,
                  .schema = schema,
                  .cycle = 40s,
                  .report_interval = 25ms,
                  .page_count = 5,
                  .keep_order = {0, 1},
                  .disks = {{.group = 1, .end_page = 5, .period = 19s}},
                  .marks = {{3, FeedTime(5s)}}},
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
  EXPECT_EQ(written(frames[1]),
            (Bytes{2, 19, 7, 0xAC, 2, 0, 99, 0, 0, 0, 1, 'a', 1, 1, 'b', 5, 'c', 'o', 'd', 'e', 'd'}));
  EXPECT_EQ(written(frames[4]), (Bytes{5, 9, 9, 1, 4, 2, 8, 2, 3, 0x01, 0x01}));
  const Bytes packet = write_packet({.feed_tag = feed_tag(0x1'0000'0003),
                                     .block = block_id(7, Channel::kBulk, 0xFF01'0203),
                                     .data_packets = 4,
                                     .parity_packets = 2,
                                     .index = 5,
                                     .shard = as_bytes("x")});
  EXPECT_EQ(Bytes(packet.begin() + 4, packet.end()),
            (Bytes{1, 2, 0, 0, 0, 7, 0, 0, 0, 3, 2, 1, 1, 4, 2, 5, 'x'}));
}

TEST(Frames, UnknownKindsAndAddedFieldsAreSkipped) {
  const Bytes bytes{200, 2, 1, 1, 4, 4, 3, 1, 'm', 42};
  Reader in(bytes);
  EXPECT_FALSE(read_frame(in));
  EXPECT_EQ(as_text(std::get<ModelFrame>(read_frame(in).value_or(Frame{})).model), "m");
  EXPECT_TRUE(in.done());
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

TEST(Frames, ImpossibleValuesAreRefused) {
  for (const Frame& frame : std::vector<Frame>{
           ReportFrame{.part = 1, .parts = 1}, PageFrame{.page = 1U << 20U}, PageFrame{.group = 64},
           RowsFrame{.ids = {4, 4}}, RowsFrame{.ids = {4, 3}}, WindowFrame{.spans = {0}}}) {
    const Bytes bytes = written(frame);
    Reader in(bytes);
    EXPECT_THROW(read_frame(in), FormatError);
  }
}

}  // namespace
}  // namespace kestrel::wire
