// One frame. What is accepted must be written and read back to the same bytes.
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {
namespace {

Bytes written(const wire::Frame& frame) {
  Bytes bytes;
  wire::write_frame(bytes, frame);
  return bytes;
}

}  // namespace

std::vector<Bytes> seeds() {
  const Bytes coded = {1, 2, 3};
  const wire::StreamId stream{1, 2, 500};
  return {written(wire::ReportFrame{stream, kOtherSection, 5, 900, 7, 4, coded}),
          written(wire::ReportFrame{stream, kFirstSection, 5, 900, 700, 4, {}, {600, 9, Bytes(48)}}),
          written(wire::PageFrame{.version = 5, .page = 1, .model = 9, .range = {"A", "B"}, .coded = coded}),
          written(wire::PageFrame{.group = kFirstGroup, .first_slot = 64, .end_slot = 128, .coded = coded}),
          written(wire::RowsFrame{5, {1, 300}, {{kFirstGroup, 9, coded}}}),
          written(wire::ModelFrame{kFirstGroup, coded}),
          written(wire::WindowFrame{5, kFirstGroup, 0, {1, 4}, {0, 1, 1}}),
          written(wire::HistoryFrame{
              .after = 3, .through = 9, .groups = 7, .entries = {{5, 2, coded}, {9, 1, coded}}}),
          written(wire::HistoryFrame{
              .after = 3, .through = 4, .part = 1, .parts = 2, .entries = {{4, 0, coded}}}),
          written(wire::BeaconFrame{.version = 5,
                                    .schema = wire::whole_schema(sample_store().schema()),
                                    .cycle = std::chrono::seconds(5),
                                    .page_count = 2,
                                    .disks = {{.groups = 6, .bytes = 2000}},
                                    .history_after = 3}),
          written(wire::RepairFrame{
              stream, {{{2, 1250, 4}, {0, 7, 1}}}, {wire::Flow::kLongSums, 6, {{kFirstSection, 3}}}})};
}

void try_input(ByteView input) {
  Reader in(input);
  const auto frame = wire::read_frame(in);
  if (!frame) return;
  const Bytes once = written(*frame);
  Reader again(once);
  insist(written(wire::read_frame(again).value()) == once, "a frame changes when it is written and read");
}

}  // namespace kestrel::fuzz
