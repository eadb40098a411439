#include "lab/workload/generate/seeded_updates.h"

#include <absl/container/flat_hash_set.h>

#include "lab/parallel.h"
#include "lab/workload/digest.h"
#include "lab/workload/generate/market_fields.h"
#include "lab/workload/generate/seeded_tick.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {
namespace {

constexpr std::int64_t kBusyTurnMs = 42'000;
constexpr double kBusyShare = 0.55;       ///< The busy channel also has its part of the rest, by size.
constexpr double kOneChannelShare = 0.4;  ///< Of batches of ticks, those that keep to the busy channel.
constexpr double kChainShare = 0.2;
constexpr std::int64_t kRepricingPeriodMs = 5000;
constexpr std::uint32_t kMostTicksInBatch = 500;
constexpr double kNewsShare = 0.15;  ///< Of ticks, those that go to the 1% of records that are in the news.
constexpr std::int64_t kNewsLifeMs = 10'000;
constexpr std::size_t kRecordsInStory = 64;
constexpr std::uint64_t kScheduleStream = 7;
constexpr std::uint64_t kFirstLineStream = std::uint64_t{1} << 32U;

/// Spells updates into a buffer, in the place of those that it held.
class BatchSpeller {
 public:
  BatchSpeller(workload::UpdateBuffer& buffer, std::size_t records) : buffer_(buffer) {
    constexpr std::size_t kLongestUpdate = 20 * kLiveFields;
    buffer.text.clear();
    buffer.text.reserve(records * kLongestUpdate);  // So that no view into it moves.
    buffer.batch.sets.resize(records);
  }

  [[nodiscard]] bool full() const { return count_ == buffer_.batch.sets.size(); }

  void add(const Opening& record, const LiveValues& live) {
    workload::UpdateBatch::Set& set = buffer_.batch.sets[count_++];
    set.key = record.key();
    set.fields.clear();
    set.fields.reserve(kLiveFields);
    for (std::size_t field = 0; field < kLiveFields; ++field) {
      if (live[field] < 0) continue;
      const std::size_t begin = buffer_.text.size();
      append_live(buffer_.text, field, live[field]);
      set.fields.emplace_back(live_field_name(field), std::string_view(buffer_.text).substr(begin));
    }
  }

 private:
  workload::UpdateBuffer& buffer_;
  std::size_t count_ = 0;
};

class SeededUpdates : public workload::Updates {
 public:
  explicit SeededUpdates(const Scenario& scenario) : seed_(scenario.seed) {
    const std::vector<MarketBlock> made = market_blocks(scenario);
    blocks_.resize(made.size());
    for_each_number(made.size(), [&](std::size_t number) { blocks_[number] = TickingBlock(made[number]); });
    const auto by_size = [&](std::string_view channels) {
      std::vector<float> weights;
      for (const MarketBlock& block : made) {
        const bool included = channels.find(block.channel()) != std::string_view::npos;
        weights.push_back(included ? static_cast<float>(block.records) : 0);
      }
      return WeightedIndex(weights);
    };
    any_block_ = by_size(kHeardChannels.back());
    for (const char& channel : kBusyChannels) busy_block_.push_back(by_size({&channel, 1}));
    schedule(scenario);
  }

  const workload::UpdateBatch& read(std::size_t line, workload::UpdateBuffer& buffer) const override {
    const Line& planned = lines_.at(line);
    Random random(seed_, kFirstLineStream + line);
    const SeededTicks ticks{seed_, planned.at / std::chrono::milliseconds(1), &random};
    buffer.batch.at = planned.at;
    buffer.batch.deletions.clear();
    const Entry& entry = entries_[line];
    if (entry.sort == Sort::kListing) {
      list_and_delist(entry.index, buffer.batch);
      return buffer.batch;
    }
    BatchSpeller speller(buffer, planned.records);
    if (entry.sort == Sort::kTicks) spell_ticks(planned.records, ticks, speller);
    if (entry.sort == Sort::kChain) spell_chain(entry, ticks, speller);
    if (entry.sort == Sort::kRepricing) spell_repricing(ticks, speller);
    return buffer.batch;
  }

 private:
  enum class Sort : std::uint8_t { kTicks, kChain, kRepricing, kListing };
  struct Entry {
    Sort sort = Sort::kTicks;
    std::uint32_t block = 0;  ///< Of a chain.
    std::uint32_t index = 0;  ///< Of a chain in its block, or of a listing.
  };

  /// Decides each batch's time, sort and size, which takes a few bytes for hundreds of updates.
  void schedule(const Scenario& scenario) {
    Random random(seed_, kScheduleStream);
    gather_listings(random);
    const auto repriced = static_cast<std::uint32_t>(scenario.repriced_at_once * scenario.scale);
    const double repriced_per_s = repriced * 1000.0 / kRepricingPeriodMs;
    double ticks_due = 0;
    double requotes_due = 0;
    std::uint32_t listed = 0;
    const std::int64_t end_ms = std::int64_t{scenario.seconds + scenario.tail_seconds} * 1000;
    for (std::int64_t at_ms = 0; at_ms < end_ms; at_ms += kBatchIntervalMs) {
      const auto add = [&](Entry entry, std::size_t records) {
        entries_.push_back(entry);
        lines_.push_back({std::chrono::milliseconds(at_ms), static_cast<std::uint32_t>(records)});
        return static_cast<double>(records);
      };
      const double due =
          std::max(scenario.update_rate(at_ms) - repriced_per_s, 0.0) * kBatchIntervalMs / 1000;
      for (ticks_due += due * (1 - kChainShare); ticks_due >= 1;)
        ticks_due -= add({}, std::min(kMostTicksInBatch, static_cast<std::uint32_t>(ticks_due)));
      for (requotes_due += due * kChainShare; requotes_due > 0;) {
        const Entry chain = draw_chain(random, at_ms);
        requotes_due -= add(chain, blocks_[chain.block].chains[chain.index].size());
      }
      if (at_ms % kRepricingPeriodMs == kRepricingPeriodMs / 2) add({Sort::kRepricing}, repriced);
      while (listed + 1 <= scenario.listings_per_s * scenario.scale * static_cast<double>(at_ms) / 1000)
        add({.sort = Sort::kListing, .index = listed++}, 2);
    }
  }

  void gather_listings(Random& random) {
    for (const TickingBlock& block : blocks_) {
      for (const TickingBlock::Listing& listing : block.listings) listings_.push_back(&listing);
      delistings_.insert(delistings_.end(), block.delistings.begin(), block.delistings.end());
    }
    std::ranges::shuffle(listings_, random.engine());
    std::ranges::shuffle(delistings_, random.engine());
  }

  std::uint32_t draw_block(Random& random, std::int64_t at_ms, double busy_share) const {
    const WeightedIndex& busy =
        busy_block_[static_cast<std::size_t>(at_ms / kBusyTurnMs) % busy_block_.size()];
    return (random.chance(busy_share) ? busy : any_block_)(random.engine());
  }

  Entry draw_chain(Random& random, std::int64_t at_ms) const {
    for (;;) {
      const std::uint32_t block = draw_block(random, at_ms, kBusyShare);
      if (!blocks_[block].chains.empty())
        return {Sort::kChain, block, blocks_[block].busy_chain(random.engine())};
    }
  }

  /// A story is a run of neighbouring records. The stories of a block end at different times.
  const Opening& draw_record(Random& random, std::int64_t at_ms, double busy_share) const {
    const std::uint64_t number = draw_block(random, at_ms, busy_share);
    const TickingBlock& block = blocks_[number];
    if (!random.chance(kNewsShare)) return block.records[block.busy_record(random.engine())];
    const std::size_t stories = 1 + block.records.size() / kRecordsInStory / 100;
    const std::uint64_t story = random.below(stories);
    const std::uint64_t turn = (at_ms + story * kNewsLifeMs / stories) / kNewsLifeMs;
    const std::uint64_t first = workload::combine(number << 48U | story << 32U | turn, seed_) >> 1U;
    return block.records[(first + random.below(kRecordsInStory)) % block.records.size()];
  }

  void spell_ticks(std::size_t count, const SeededTicks& ticks, BatchSpeller& speller) const {
    const double busy_share =
        ticks.random->chance(kOneChannelShare) ? 1 : (kBusyShare - kOneChannelShare) / (1 - kOneChannelShare);
    absl::flat_hash_set<const Opening*> chosen(2 * count);
    std::vector<const Opening*> records;
    records.reserve(count);
    while (records.size() < count) {
      const Opening* record = &draw_record(*ticks.random, ticks.at_ms, busy_share);
      __builtin_prefetch(record);
      if (chosen.insert(record).second) records.push_back(record);
    }
    for (const Opening* record : records) speller.add(*record, ticks.tick(*record));
  }

  void spell_chain(const Entry& entry, const SeededTicks& ticks, BatchSpeller& speller) const {
    const TickingBlock& block = blocks_[entry.block];
    const TickingBlock::Chain& chain = block.chains[entry.index];
    std::int64_t time = ticks.event_time(block.records[chain.front()]);
    for (auto index = chain.begin(); index != chain.end() && !speller.full(); ++index)
      speller.add(block.records[*index], ticks.requote(block.records[*index], time));
  }

  void spell_repricing(const SeededTicks& ticks, BatchSpeller& speller) const {
    for (absl::flat_hash_set<std::pair<std::uint32_t, std::uint32_t>> chosen; !speller.full();) {
      const Entry chain = draw_chain(*ticks.random, ticks.at_ms);
      if (chosen.emplace(chain.block, chain.index).second) spell_chain(chain, ticks, speller);
    }
  }

  void list_and_delist(std::size_t number, workload::UpdateBatch& batch) const {
    const TickingBlock::Listing& cells = *listings_.at(number % listings_.size());
    batch.sets = {{cells.front().second, {cells.begin() + 1, cells.end()}}};
    batch.deletions = {delistings_.at(number % delistings_.size())};
  }

  std::uint64_t seed_;
  std::vector<TickingBlock> blocks_;
  WeightedIndex any_block_;
  std::vector<WeightedIndex> busy_block_;  ///< For each channel that takes a turn.
  std::vector<const TickingBlock::Listing*> listings_;
  std::vector<std::string_view> delistings_;
  std::vector<Entry> entries_;  ///< One for each line.
};

}  // namespace

std::unique_ptr<workload::Updates> seeded_updates(const Scenario& scenario) {
  return std::make_unique<SeededUpdates>(scenario);
}

}  // namespace kestrel::lab::generate
