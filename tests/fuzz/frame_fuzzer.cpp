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
  const Schema& schema = sample_store().schema();
  return {written(wire::ReportFrame{5, 0, 1, coded}),
          written(wire::PageFrame{5, 1, kKeyGroup, 9, {"A", "B"}, coded}),
          written(wire::RowsFrame{5, {1, 300}, {{kFirstGroup, 9, coded}}}),
          written(wire::ModelFrame{kFirstGroup, coded}),
          written(wire::WindowFrame{5, kFirstGroup, 0, {1, 4}, {0, 1, 1}}),
          written(wire::HistoryFrame{2, 5, {"A", "C"}, {{"A", {"A", 1}}, {"B", {}}}, coded}),
          written(wire::BeaconFrame{5,
                                    schema,
                                    std::chrono::seconds(5),
                                    std::chrono::milliseconds(25),
                                    {},
                                    2,
                                    170,
                                    {0, 1, 2},
                                    {{}},
                                    {{2}}})};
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
