// Well-signed blocks with any frames in them, into a terminal that is being asked for answers.
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(5);

/// A piece is the ticks since the last one, a byte for the label, and the payload.
void play(ByteView input, Listener& listener) {
  wire::BlockEncoder encoder(Rig::kFeed, sample_air().key, 9000);
  Instant now = sample_air().start;
  bool first = true;
  for (const ByteView piece : pieces_of(input)) {
    if (piece.size() < 2) continue;
    now += piece[0] * kTick;
    const wire::BlockLabel label{static_cast<wire::Channel>(piece[1] & 1), 1, piece[1] >> 1 == 1 ? 2U : 1U,
                                 piece[1] >> 1 == 2 ? 2U : 1U, std::exchange(first, false)};
    for (const Bytes& datagram : encoder.encode(label, piece.subspan(2), 0))
      listener.core.receive(datagram, now);
    listener.advance(now);
  }
  listener.core.save_cache([](ByteView) {});
}

}  // namespace

std::vector<Bytes> seeds() {
  const SampleAir& air = sample_air();
  wire::BlockReceiver receiver(Rig::kFeed, air.settings.root_key, 0);
  Bytes input;
  Instant last = air.start;
  for (const auto& [arrival, datagram] : air.datagrams) {
    const auto block = receiver.receive(datagram, arrival);
    if (!block) continue;
    Bytes piece = {static_cast<std::uint8_t>((arrival - std::exchange(last, arrival)) / kTick),
                   static_cast<std::uint8_t>(block->label.channel)};
    Writer(piece).raw(block->payload);
    append_piece(input, piece);
  }
  return {input};
}

void try_input(ByteView input) {
  Listener listener;
  listener.open_reads();
  try {
    play(input, listener);
  } catch (const InputError& error) {
    throw std::logic_error(std::string("the air must never make a terminal throw: ") + error.what());
  }
}

}  // namespace kestrel::fuzz
