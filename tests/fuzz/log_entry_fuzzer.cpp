// A log entry, a receipt or a retry table, as the first byte chooses.
#include "server/sequencer/retry_table.h"
#include "server/store/test_support.h"
#include "tests/fuzz/fuzz_target.h"

namespace kestrel::fuzz {

std::vector<Bytes> seeds() {
  const Bytes receipt =
      sequencer::encode_receipt({publishers::Receipt::Status::kAcknowledged, "", 5, 1, {{1, {"A", 2}}, {3}}});
  const sequencer::RetryKey key{{7, "desk"}, 1};
  sequencer::RetryTable table;
  table.remember(key, receipt);
  std::vector<Bytes> inputs = {{0}, {1}, {2}};
  Writer(inputs[0]).raw(sequencer::encode_entry({.lineage = 1,
                                                 .epoch = 2,
                                                 .broadcaster = "s1",
                                                 .schema = store_testing::quote_schema(),
                                                 .commit = {5, {}, 1, true, {"desk"}, {1, 2, 3}},
                                                 .outcomes = {{1, 2, key, receipt}}}));
  Writer(inputs[1]).raw(receipt);
  Writer out(inputs[2]);
  table.write(out);
  return inputs;
}

void try_input(ByteView input) {
  Reader in(input);
  const int kind = in.fixed<std::uint8_t>() % 3;
  if (kind == 0) {
    sequencer::Entry entry = sequencer::decode_entry(in.rest());
    // That mark stands for the format that was read, and entries are written only in today's.
    insist(entry.is_outdated == (input[1] < 7), "an entry has the wrong mark for its format");
    insist(entry.day_follows_clock == (input[1] < 8), "an entry has the wrong mark for its format");
    entry.is_outdated = entry.day_follows_clock = false;
    insist(sequencer::decode_entry(sequencer::encode_entry(entry)) == entry,
           "an entry changes when it is written and read");
  } else if (kind == 1) {
    sequencer::decode_receipt(in.rest());
  } else {
    static_cast<void>(sequencer::RetryTable::read(in).receipt({{7, "desk"}, 1}));
  }
}

}  // namespace kestrel::fuzz
