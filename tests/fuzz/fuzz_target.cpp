#include "tests/fuzz/fuzz_target.h"

#include <cstdlib>

#include "base/os/file.h"

namespace kestrel::fuzz {

void append_piece(Bytes& input, ByteView piece) {
  insist(piece.size() <= UINT16_MAX, "a seed's piece is too long");
  Writer out(input);
  out.fixed(static_cast<std::uint16_t>(piece.size()));
  out.raw(piece);
}

std::vector<ByteView> pieces_of(ByteView input) {
  std::vector<ByteView> pieces;
  for (Reader in(input); in.remaining() >= sizeof(std::uint16_t);) {
    const std::size_t size = in.fixed<std::uint16_t>();
    pieces.push_back(in.raw(std::min(size, in.remaining())));
  }
  return pieces;
}

}  // namespace kestrel::fuzz

extern "C" int LLVMFuzzerInitialize(int* /*count*/, char*** /*arguments*/) {
  const char* folder = secure_getenv("KESTREL_FUZZ_SEEDS");
  if (folder == nullptr) return 0;
  for (int number = 0; const kestrel::Bytes& seed : kestrel::fuzz::seeds()) {
    kestrel::fuzz::try_input(seed);
    kestrel::os::write_file(std::filesystem::path(folder) / std::to_string(number++), seed);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    kestrel::fuzz::try_input({data, size});
  } catch (const kestrel::InputError&) {
    return 0;
  }
  return 0;
}
