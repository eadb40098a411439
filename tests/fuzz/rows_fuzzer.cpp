// The bulk streams: true packets that are damaged on their way to a cache that drops some pages, or any
// manifest with any rows that it vouches for.
#include "format/repair/air_receiver.h"
#include "format/repair/test_cache.h"
#include "server/broadcast/bulk_streams.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {
namespace {

constexpr PageNumber kPages = 120;
/// So small that the receiver counts on the cache for its rows.
constexpr std::size_t kCacheBytes = 100'000;
constexpr std::uint16_t kShortRowBytes = 64;

struct TrueAir {
  std::vector<Bytes> frames;  ///< By page.
  std::vector<Bytes> datagrams;
};

const TrueAir& true_air() {
  static const TrueAir kAir = [] {
    TrueAir air;
    const broadcast::AirSettings settings{.max_packet_bytes = kMinPacketBytes};
    broadcast::BlockMaker maker(Rig::kFeed, 1, sample_air().key, settings);
    broadcast::BulkStreams streams;
    streams.plan(100, broadcast::plan_streams(settings, {}, 0), maker);
    const auto source = [&](Bytes& frame) {
      const auto page = static_cast<PageNumber>(air.frames.size());
      if (page == kPages) return false;
      const Bytes coded(page * page * 37 % 1200 + 1, static_cast<std::uint8_t>(page));
      wire::write_frame(frame, wire::PageFrame{.page = page, .group = 1, .coded = coded});
      air.frames.push_back(frame);
      return true;
    };
    for (int step = 0; step < 500; ++step) {
      if (auto datagram =
              streams.take_packet(maker, source, sample_air().start + step * std::chrono::milliseconds(10)))
        air.datagrams.push_back(std::move(*datagram));
    }
    return air;
  }();
  return kAir;
}

/// It keeps each page that the receiver gives, where its rows lie.
struct Cache {
  void hear(ByteView datagram, Instant now) {
    receiver.receive(datagram, now, [this](const wire::Block& block) {
      const std::optional<wire::PageFrame> page = wire::as_page(block.payload);
      if (page) pages.keep(page->page, page->coded);
      if (block.from_rows && expects_truth)
        insist(page && std::ranges::equal(block.payload, true_air().frames.at(page->page)),
               "rows give bytes that were not signed");
    });
    receiver.expire(now);
    insist(!expects_truth || receiver.counters().rows_refused == 0, "a row was solved wrongly");
  }
  void check() const {
    receiver.check_invariants();
    insist(pages.is_intact(), "a row has overwritten a page");
  }

  bool expects_truth = true;
  repair::TestCache pages{kCacheBytes};
  repair::AirReceiver receiver{Rig::kFeed, sample_air().settings.root_key, 0, {kCacheBytes, pages.chunks()}};
};

/// Each step names a packet, a byte of it, the bits to flip there, and a page that the cache drops.
void try_damage(Reader steps) {
  Cache cache;
  const std::vector<Bytes>& datagrams = true_air().datagrams;
  for (Instant now = sample_air().start; steps.remaining() >= 5; now += std::chrono::milliseconds(10)) {
    Bytes datagram = datagrams[steps.fixed<std::uint8_t>() % datagrams.size()];
    const std::size_t place = steps.fixed<std::uint16_t>();
    const auto bits = steps.fixed<std::uint8_t>();
    datagram[place % datagram.size()] ^= bits;
    const wire::Checksum checksum = wire::checksum_of(ByteView(datagram).subspan(sizeof(wire::Checksum)));
    std::memcpy(datagram.data(), &checksum, sizeof checksum);
    cache.hear(datagram, now);
    cache.pages.drop(steps.fixed<std::uint8_t>());
  }
  cache.check();
}

/// Each piece is a manifest and then its packets' bytes. A packet whose digest starts with an odd byte is
/// lost.
void try_signed(ByteView input) {
  Cache cache{.expects_truth = false};
  wire::SealWriter encoder(Rig::kFeed, sample_air().key, kMaxPacketBytes);
  for (const ByteView piece : pieces_of(input)) {
    std::optional<wire::ManifestFrame> manifest = wire::as_manifest(piece);
    if (!manifest) continue;
    Reader in(piece);
    wire::read_frame(in);
    std::vector<Bytes> datagrams;
    for (std::uint32_t number = manifest->first_number;
         wire::ManifestFrame::Packet & packet : manifest->packets) {
      const ByteView row = in.raw(std::min<std::size_t>(in.remaining(), manifest->row_bytes));
      const wire::PacketId id{wire::Flow::kBulk, 0, number++};
      if (std::exchange(packet.digest, wire::short_digest_of(row)).front() % 2 == 0)
        datagrams.push_back(wire::write_packet({id, row}));
    }
    Bytes payload;
    wire::write_frame(payload, *manifest);
    for (const Bytes& datagram : encoder.write({.with_certificate = true}, payload))
      cache.hear(datagram, sample_air().start);
    for (const Bytes& datagram : datagrams) cache.hear(datagram, sample_air().start);
    cache.check();
  }
}

Bytes signed_seed() {
  broadcast::StreamSource stream(kShortRowBytes);
  Bytes input{1};
  for (std::uint32_t run = 0; run < 3; ++run) {
    wire::ManifestFrame manifest{.row_bytes = kShortRowBytes, .first_number = run * 100};
    stream.begin_run({std::chrono::seconds(8), kCacheBytes, 1, 0.2}, {});
    manifest.streams = {{wire::kQuickStream, stream.window()}};
    stream.add(true_air().frames[run + 1]);
    stream.add(true_air().frames[run + 2]);
    stream.pad();
    Bytes rows;
    for (std::uint32_t place = 0; stream.has_packet(); ++place) {
      auto packet = stream.next();
      manifest.packets.push_back({wire::kQuickStream, packet.sum, packet.add_up(), {place == 2}});
      Writer(rows).raw(packet.bytes);
      rows.resize((place + 1) * kShortRowBytes);
    }
    Bytes piece;
    wire::write_frame(piece, manifest);
    Writer(piece).raw(rows);
    append_piece(input, piece);
  }
  return input;
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs = {{0}, {0}, signed_seed()};
  for (std::uint8_t packet = 0; packet < std::min<std::size_t>(true_air().datagrams.size(), UINT8_MAX);
       ++packet) {
    Writer(inputs[0]).raw(Bytes{packet, 0, 0, 0, 0});
    Writer(inputs[1]).raw(Bytes{packet, 100, 0, packet % 23 == 9, static_cast<std::uint8_t>(packet / 2)});
  }
  return inputs;
}

void try_input(ByteView input) {
  Reader in(input);
  in.fixed<std::uint8_t>() % 2 == 0 ? try_damage(in) : try_signed(in.rest());
}

}  // namespace kestrel::fuzz
