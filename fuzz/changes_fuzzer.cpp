// Coded changes, one version to a piece, decoded and applied to a store.
#include "fuzz/fuzz_target.h"
#include "fuzz/sample_feed.h"

namespace kestrel::fuzz {

std::vector<Bytes> seeds() {
  Store store = sample_store();
  std::vector<Bytes> inputs;
  Bytes input;
  for (std::size_t step = 0; step < 8; ++step) {
    Planner planner(store);
    planner.add({.commands = sample_commands(step)});
    const Plan plan = planner.plan();
    append_piece(input, encode_changes(store.schema(), plan.changes, plan.previous));
    inputs.push_back(input);
    store.apply(plan.changes);
  }
  return inputs;
}

void try_input(ByteView input) {
  Store store = sample_store();
  Changes changes;
  for (const ByteView piece : pieces_of(input)) {
    decode_changes(store.schema(), piece, changes);
    store.apply(changes);
    static_cast<void>(store.find(store_testing::numbered_key(330)));
  }
}

}  // namespace kestrel::fuzz
