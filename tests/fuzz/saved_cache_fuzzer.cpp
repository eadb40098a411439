// The pieces of a saved cache, and then the true air.
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {

std::vector<Bytes> seeds() { return {sample_air().saved_cache}; }

void try_input(ByteView input) {
  Listener listener;
  for (const ByteView piece : pieces_of(input)) listener.core.restore_cache(piece);
  listener.hear_sample_air();
}

}  // namespace kestrel::fuzz
