// A log entry, a receipt or a retry table, as the first byte chooses.
#include "fuzz/fuzz_target.h"
#include "server/retry_table.h"
#include "store/test_support.h"

namespace kestrel::fuzz {

using namespace server;

std::vector<Bytes> seeds() {
  const Bytes receipt = encode_receipt({Receipt::Status::kAcknowledged, "", 5, 1, {{1, {"A", 2}}, {3}}});
  const RetryKey key{"desk", 1};
  RetryTable table;
  table.remember(key, receipt);
  std::vector<Bytes> inputs = {{0}, {1}, {2}};
  Writer(inputs[0]).raw(encode_entry({.lineage = 1,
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
    const Entry entry = decode_entry(in.rest());
    insist(decode_entry(encode_entry(entry)) == entry, "an entry changes when it is written and read");
  } else if (kind == 1) {
    decode_receipt(in.rest());
  } else {
    static_cast<void>(RetryTable::read(in).receipt({"desk", 1}));
  }
}

}  // namespace kestrel::fuzz
