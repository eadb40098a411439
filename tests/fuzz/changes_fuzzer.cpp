// Logged reports, one version to a piece, decoded and applied to a store.
#include "format/report_codec/section_codec.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {

std::vector<Bytes> seeds() {
  store::Store store = sample_store();
  std::vector<Bytes> inputs;
  Bytes input;
  for (std::size_t step = 0; step < 8; ++step) {
    store::Planner planner(store);
    planner.add({.commands = sample_commands(step)});
    const store::Plan plan = planner.plan();
    // Earlier releases logged changes without sections.
    append_piece(input, step % 2 == 0
                            ? report_codec::encode_report(store.schema(), plan.changes, plan.previous)
                            : report_codec::encode_changes(store.schema(), plan.changes, plan.previous));
    inputs.push_back(input);
    store.apply(plan.changes);
  }
  return inputs;
}

void try_input(ByteView input) {
  store::Store store = sample_store();
  Changes changes;
  for (const ByteView piece : pieces_of(input)) {
    report_codec::decode_report(store.schema(), piece, changes);
    store.apply(changes);
    static_cast<void>(store.find(store_testing::numbered_key(330)));
  }
}

}  // namespace kestrel::fuzz
