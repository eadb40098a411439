// Datagrams with good checksums and any contents, as anybody on the link could send them.
#include "format/repair/air_receiver.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {
namespace {
constexpr std::size_t kFieldBytes = wire::kPacketHeaderBytes - wire::kFlowOffset;
}  // namespace

std::vector<Bytes> seeds() {
  Bytes input;
  for (const auto& [arrival, datagram] : sample_air().datagrams) {
    if (input.size() < 8000) append_piece(input, ByteView(datagram).subspan(wire::kFlowOffset));
  }
  return {input};
}

void try_input(ByteView input) {
  const SampleAir& air = sample_air();
  repair::AirReceiver receiver(Rig::kFeed, air.settings.root_key);
  const auto ignore = [](const wire::Block&) {};
  Instant now = air.start;
  for (const ByteView piece : pieces_of(input)) {
    receiver.receive(piece, now, ignore);
    if (piece.size() < kFieldBytes) continue;
    Reader in(piece);
    receiver.receive(wire::write_packet({{wire::Flow{in.fixed<std::uint8_t>()}, in.fixed<std::uint8_t>(),
                                          in.fixed<std::uint32_t>()},
                                         in.rest()}),
                     now, ignore, nullptr, true);
    now += std::chrono::milliseconds(300);
    if (piece.size() % 2 == 0) receiver.flush(ignore);
    receiver.expire(now);
    receiver.shrink(50'000);
  }
}

}  // namespace kestrel::fuzz
