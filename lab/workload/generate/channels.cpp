#include "lab/workload/generate/channels.h"

#include <nlohmann/json.hpp>
#include <numeric>

namespace kestrel::lab::generate {
namespace {

/// Thousands of records, from channel A to channel P.
constexpr std::array<std::size_t, 16> kChannelSizes = {2600, 60,   5200, 1600, 450, 1300, 20,   300,
                                                       1000, 3600, 800,  150,  600, 220,  2000, 100};
static_assert(std::accumulate(kChannelSizes.begin(), kChannelSizes.end(), std::size_t{0}) == 20'000);
constexpr std::size_t kLargestBlock = 200;
constexpr std::uint64_t kFirstBlockStream = 1000;
constexpr unsigned kSerialBitsInBlock = 24;

}  // namespace

Universe MarketBlock::universe() const {
  Random random(seed, kFirstBlockStream + number);
  Universe universe = make_universe(random, records);
  universe.first_serial = number << kSerialBitsInBlock;
  for (Family& family : universe.families) family.ticker.insert(0, prefix);
  return universe;
}

std::vector<MarketBlock> market_blocks(const Scenario& scenario) {
  std::vector<MarketBlock> blocks;
  for (char channel = 'A'; const std::size_t size : kChannelSizes) {
    const std::size_t count = (size + kLargestBlock - 1) / kLargestBlock;
    const auto records =
        static_cast<std::size_t>(std::llround(static_cast<double>(size) * 1000 * scenario.scale));
    for (std::size_t block = 0; block < count; ++block) {
      blocks.push_back({{channel, static_cast<char>('A' + block), '.'},
                        blocks.size(),
                        records * (block + 1) / count - records * block / count,
                        scenario.seed});
    }
    ++channel;
  }
  return blocks;
}

void write_channels(TextFile& out, const Scenario& scenario) {
  nlohmann::ordered_json file;
  for (const char letter : kHeardChannels.back()) {
    const std::string name(1, letter);
    file["channels"].push_back({{"name", name}, {"prefixes", std::array{name}}});
  }
  for (const std::string_view heard : kHeardChannels) {
    std::vector<std::string> names;
    for (const char letter : heard) names.emplace_back(1, letter);
    const double cache_bytes =
        scenario.cache_bytes * scenario.scale * (heard == kHeardChannels.back() ? 10 : 1);
    file["terminals"].push_back({{"share", 1.0 / kHeardChannels.size()},
                                 {"channels", names},
                                 {"cache_bytes", std::llround(cache_bytes)}});
  }
  out.print("{}\n", file.dump(2));
}

}  // namespace kestrel::lab::generate
