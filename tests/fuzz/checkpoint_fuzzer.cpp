// The pieces of a checkpoint, behind their checksums. A store that loads must be fit to use.
#include "server/checkpoint/checkpoint_codec.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  for (const store::Store& store : {store_testing::loaded_store(3), sample_store()}) {
    Bytes& input = inputs.emplace_back();
    checkpoint::encode_checkpoint(checkpoint::Snapshot({1, 1, {}, store, {1, 2}}),
                                  [&input](ByteView piece) { append_piece(input, piece); });
  }
  return inputs;
}

void try_input(ByteView input) {
  const std::vector<ByteView> pieces = pieces_of(input);
  store::Store store = checkpoint::decode_checkpoint([&pieces, next = std::size_t{0}]() mutable {
                         return next < pieces.size() ? std::optional(pieces[next++]) : std::nullopt;
                       }).store[kRestChannel];
  std::vector<Command> deletes;
  for (PageNumber number = 0; number < store.page_count(); ++number) {
    for (std::size_t slot = 0; slot < kSlotsPerPage; ++slot) {
      const Row row = store.row(record_id(number, slot));
      if (!row.empty()) deletes.push_back(store_testing::delete_key(std::get<std::string>(row[kKeyField])));
    }
  }
  store_testing::commit(store, deletes);
  insist(store.record_count() == 0, "a loaded key cannot be found");
}

}  // namespace kestrel::fuzz
