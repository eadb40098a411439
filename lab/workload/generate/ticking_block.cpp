#include "lab/workload/generate/ticking_block.h"

#include "lab/workload/generate/market_fields.h"
#include "lab/workload/generate/naming.h"
#include "lab/workload/generate/pricing.h"

namespace kestrel::lab::generate {
namespace {

// Each gives about one record in a thousand, which lasts for half an hour.
constexpr std::size_t kOneListingIn = 31;
constexpr std::size_t kOneDelistingIn = 907;
constexpr unsigned kFamilyBitsInBlock = 22;

Opening opening_of(const Family& family, const Instrument& instrument, std::size_t block) {
  const LiveValues& live = instrument.live;
  const double value = fair_value(family, instrument, family.spot);
  const auto tick = static_cast<double>(tick_size(family, instrument, value));
  const double session_s = static_cast<double>(kRunStart - kSessionOpen) / 1e9;
  Opening opening{.bid = static_cast<std::int32_t>(live[kBid]),
                  .ask = static_cast<std::int32_t>(live[kAsk]),
                  .high = static_cast<std::int32_t>(live[kHigh]),
                  .low = static_cast<std::int32_t>(live[kLow]),
                  .tick = static_cast<std::uint16_t>(tick),
                  .kind = instrument.kind,
                  .venue = static_cast<std::uint8_t>(family.venue),
                  .ticks_per_move = static_cast<float>(
                      (fair_value(family, instrument, family.spot * 1.001) - value) / tick),
                  .family = static_cast<std::uint32_t>(block << kFamilyBitsInBlock | instrument.family),
                  .volume_per_s = static_cast<float>(0.2 + static_cast<double>(live[kVolume]) / session_s),
                  .volume = live[kVolume]};
  const std::string key = key_of(family, instrument);
  opening.key_bytes =
      static_cast<std::uint8_t>(key.copy(opening.key_letters.data(), opening.key_letters.size()));
  if (opening.key() != key) throw std::length_error("the key " + key + " is too long");
  return opening;
}

}  // namespace

TickingBlock::TickingBlock(const MarketBlock& block) {
  const Universe universe = block.universe();
  std::vector<float> record_weights;
  std::vector<float> chain_weights;
  records.reserve(block.records);
  for (const Family& family : universe.families) {
    Chain chain;
    for (std::size_t index = family.begin; index < family.end; ++index) {
      const Instrument& instrument = universe.instruments[index];
      if (!instrument.listed) {
        if (index % kOneListingIn == 0) listings.push_back(named_cells(universe, index));
      } else if (instrument.expiry != 0 && index % kOneDelistingIn == 0) {
        delistings.push_back(key_of(family, instrument));
      } else {
        if (instrument.kind != Kind::kBond) chain.push_back(static_cast<std::uint32_t>(records.size()));
        records.push_back(opening_of(family, instrument, block.number));
        record_weights.push_back(static_cast<float>(family.activity * instrument.activity));
      }
    }
    if (!universe.instruments[family.end - 1].is_option()) continue;
    chains.push_back(std::move(chain));
    chain_weights.push_back(static_cast<float>(family.activity));
  }
  busy_record = WeightedIndex(record_weights);
  busy_chain = WeightedIndex(chain_weights);
}

}  // namespace kestrel::lab::generate
