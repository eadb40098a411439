// A block with a manifest: a true one that is damaged on its way, or any bytes as its signed head.
#include "format/wire/block_encoder.h"
#include "format/wire/checksum.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {
namespace {

constexpr std::size_t kFrames = 60;
constexpr std::size_t kShortShardBytes = 128;

struct TrueBlock {
  std::vector<Bytes> frames;
  std::vector<Bytes> datagrams;
};

const TrueBlock& true_block() {
  static const TrueBlock kBlock = [] {
    TrueBlock block;
    Bytes payload;
    for (std::size_t number = 0; number < kFrames; ++number) {
      const Bytes model(number * number * 37 % 900 + 1, static_cast<std::uint8_t>(number));
      wire::write_frame(block.frames.emplace_back(), wire::ModelFrame{1, model});
      Writer(payload).raw(block.frames.back());
    }
    block.datagrams = wire::BlockEncoder(Rig::kFeed, sample_air().key, kMinPacketBytes)
                          .encode({.with_certificate = true}, payload, 4);
    return block;
  }();
  return kBlock;
}

void insist_on_true_frames(ByteView payload) {
  for (const Bytes& frame : true_block().frames) {
    if (payload.size() >= frame.size() && std::ranges::equal(payload.first(frame.size()), frame))
      payload = payload.subspan(frame.size());
  }
  insist(payload.empty(), "a block gives bytes that were not signed");
}

/// Each step names a packet, a byte of it, the bits to flip there, and a pause.
void try_damage(Reader steps) {
  wire::BlockReceiver receiver(Rig::kFeed, sample_air().settings.root_key, 0);
  const std::vector<Bytes>& datagrams = true_block().datagrams;
  for (Instant now = sample_air().start; steps.remaining() >= 5;) {
    Bytes datagram = datagrams[steps.fixed<std::uint8_t>() % datagrams.size()];
    const std::size_t place = steps.fixed<std::uint16_t>() % datagram.size();
    datagram[place] ^= steps.fixed<std::uint8_t>();
    const wire::Checksum checksum = wire::checksum_of(ByteView(datagram).subspan(sizeof(wire::Checksum)));
    std::memcpy(datagram.data(), &checksum, sizeof checksum);
    const wire::Received received = receiver.receive(datagram, now);
    if (const auto* block = std::get_if<wire::Block>(&received)) insist_on_true_frames(block->payload);
    now += steps.fixed<std::uint8_t>() * std::chrono::milliseconds(10);
    while (const std::optional<wire::Block> block = receiver.salvage(now))
      insist_on_true_frames(block->payload);
    receiver.expire(now);
  }
}

/// The size of the head, a bit for each shard that is to count as sound, and the shards.
void try_head(Reader in) {
  const std::size_t head = in.fixed<std::uint8_t>();
  const wire::ShardFlags present(in.fixed<std::uint64_t>());
  const std::size_t data = std::min<std::size_t>(in.remaining() / kShortShardBytes, 64);
  if (head == 0 || head > data) return;
  const auto block =
      wire::parse_block(0, {.data = static_cast<std::uint8_t>(data), .head = static_cast<std::uint8_t>(head)},
                        in.raw(data * kShortShardBytes));
  if (!block) return;
  const std::uint8_t* next = block->payload.data();
  for (const ByteView frame : wire::intact_frames(*block, wire::sound_shards(*block, present) | present)) {
    insist(frame.data() >= next, "salvaged frames overlap, or start before the payload");
    next = frame.data() + frame.size();
  }
  insist(next <= block->payload.data() + block->payload.size(), "a salvaged frame passes the payload's end");
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs = {{0}, {0}, {1, 3}};
  const auto packets = static_cast<std::uint8_t>(true_block().datagrams.size());
  for (std::uint8_t packet = 0; packet < packets; ++packet) {
    const std::uint8_t pause = packet + 1 == packets ? 200 : 0;
    Writer(inputs[0]).raw(Bytes{packet, 0, 0, 0, pause});
    if (packet % 3 != 0 || pause > 0) Writer(inputs[1]).raw(Bytes{packet, 0, 0, 0, pause});
  }
  Bytes payload;
  for (std::size_t number = 0; number < 4; ++number) Writer(payload).raw(true_block().frames[number]);
  Writer out(inputs[2]);
  out.fixed<std::uint64_t>(0b1110'1101'1111);
  out.raw(wire::seal_block({Rig::kFeed, sample_air().key}, 0, {}, {.data = 12, .head = 3}, kShortShardBytes,
                           payload));
  return inputs;
}

void try_input(ByteView input) {
  Reader in(input);
  in.fixed<std::uint8_t>() % 2 == 0 ? try_damage(in) : try_head(in);
}

}  // namespace kestrel::fuzz
