// kestrel-lab receiver-cost: times the block receiver alone on a full link's worth of packets.
#include "lab/command.h"

#include <fmt/format.h>

#include <ctime>
#include <deque>

#include "lab/generate/random.h"
#include "wire/block_receiver.h"

namespace kestrel::lab {
namespace {

constexpr FeedId kFeed = 1;
constexpr KeySeed kRoot{1};
constexpr int kSeconds = 20;
constexpr int kPacketsPerSecond = 3333;
constexpr int kPacketsPerReport = kPacketsPerSecond / 40;
constexpr std::size_t kInterleaved = 8;

/// Forty report blocks of 6+4 packets a second, and between them staggered bulk blocks of 238+17.
std::vector<Bytes> make_air(const Bytes& content) {
  BlockEncoder encoder(kFeed, certify(kRoot, kFeed, KeySeed{2}, 1), 1500);
  const auto encode = [&](Lane lane, std::size_t data, std::size_t parity) {
    return encoder.encode({.lane = lane, .with_certificate = true},
                          ByteView(content).first(encoder.capacity(data)), parity);
  };
  std::vector<Bytes> air;
  std::array<std::deque<Bytes>, kInterleaved> bulk;
  for (std::size_t turn = 0; air.size() < std::size_t{kSeconds} * kPacketsPerSecond; ++turn) {
    if (air.size() % kPacketsPerReport == 0)
      std::ranges::move(encode(Lane::kReport, 6, 4), back_inserter(air));
    const std::size_t place = turn % kInterleaved;
    if (turn < place * kMaxBlockPackets) continue;
    if (bulk.at(place).empty())
      std::ranges::move(encode(Lane::kBulk, 238, 17), back_inserter(bulk.at(place)));
    air.push_back(std::move(bulk.at(place).front()));
    bulk.at(place).pop_front();
  }
  return air;
}

void measure(const Bytes& content, std::vector<Bytes> air, double loss) {
  generate::Random random(1, 0);
  std::erase_if(air, [&](const Bytes&) { return random.chance(loss); });
  BlockReceiver receiver(kFeed, public_key_of(kRoot), 0);
  std::size_t most_memory = 0;
  const std::clock_t start = std::clock();
  for (std::size_t index = 0; index < air.size(); ++index) {
    const Instant now(from_seconds(static_cast<double>(index) / kPacketsPerSecond));
    const auto block = receiver.receive(air[index], now);
    if (block && std::memcmp(block->payload.data(), content.data(), block->payload.size()) != 0) {
      throw std::runtime_error("a block came out wrong");
    }
    if (index % kPacketsPerReport != 0) continue;
    receiver.expire(now);
    most_memory = std::max(most_memory, receiver.memory_bytes());
  }
  const double share = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / kSeconds;
  const ReceiverCounters& counted = receiver.counters();
  fmt::print("{:3.0f}% loss: {:.2f}% of a core, {:.2f} MB at most, {} blocks, {} repaired, {} lost\n",
             100 * loss, 100 * share, static_cast<double>(most_memory) / 1e6, counted.blocks,
             counted.blocks_repaired, counted.blocks_lost);
}

void add_commands(CLI::App& app) {
  app.add_subcommand("receiver-cost", "Time checksums, repair and signatures on 40 Mbit/s of air")
      ->callback([] {
        generate::Random random(0, 0);
        Bytes content(kMaxBlockPackets * 1500);
        for (std::uint8_t& byte : content) byte = static_cast<std::uint8_t>(random.bits());
        const std::vector<Bytes> air = make_air(content);
        for (const double loss : {0.0, 0.01, 0.04, 0.2}) measure(content, air, loss);
      });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab
