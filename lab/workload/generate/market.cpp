#include "lab/workload/generate/market.h"

#include <deque>
#include <set>
#include <utility>

#include "lab/workload/generate/market_fields.h"
#include "lab/workload/generate/naming.h"
#include "lab/workload/generate/pricing.h"

namespace kestrel::lab::generate {
namespace {

constexpr double kRequoteShare = 0.2;  ///< Of record updates, those that come from whole chains.
constexpr double kTradeShare = 0.12;
constexpr std::int64_t kHotSetStepMs = 10'000;
constexpr double kHotSetTurnover = 0.03;  ///< Pairs of families that swap their activity at each step.
constexpr std::int64_t kMillisecond = 1'000'000;

using JsonMembers = std::vector<std::string>;

void write_batch(TextFile& out, std::int64_t at_ms, const JsonMembers& sets) {
  if (!sets.empty()) out.print("{{\"at_ms\":{},\"set\":{{{}}}}}\n", at_ms, fmt::join(sets, ","));
}

class Market : public Source {
 public:
  explicit Market(const Scenario& scenario)
      : scenario_(scenario),
        random_(scenario.seed, 0),
        universe_(make_universe(random_, scenario.records())) {
    for (const Family& family : universe_.families) {
      double total = 0;
      for (std::size_t index = family.begin; index < family.end; ++index) {
        member_totals_.push_back(total += universe_.instruments[index].activity);
        if (!universe_.instruments[index].listed) unlisted_.push_back(index);
      }
    }
    weigh_families();
  }

  void write_schema(TextFile& out) const override { write_market_schema(out); }

  std::vector<Readable> write_records(TextFile& out) override {
    std::vector<Readable> listed;
    out.print("{}\n", csv_header());
    for (std::size_t index = 0; index < universe_.instruments.size(); ++index) {
      const Instrument& instrument = universe_.instruments[index];
      if (!instrument.listed) continue;
      const Family& family = universe_.families[instrument.family];
      listed.push_back({key_of(family, instrument), draw_interest(random_, family, instrument)});
      out.print("{}\n", csv_row(universe_, index));
    }
    return listed;
  }

  std::size_t write_updates(TextFile& out, std::int64_t at_ms, std::size_t wanted) override {
    if (at_ms >= next_hot_set_ms_) move_hot_set();
    std::size_t written = write_ticks(out, at_ms, wanted);
    requotes_due_ += static_cast<double>(written) * kRequoteShare / (1 - kRequoteShare);
    while (requotes_due_ > 0 && chain_totals_.back() > 0) {
      const JsonMembers chain = requote_chain(at_ms, universe_.families[random_.weighted(chain_totals_)]);
      write_batch(out, at_ms, chain);
      const std::size_t requoted = chain.size();
      requotes_due_ -= static_cast<double>(std::max<std::size_t>(requoted, 1));
      written += requoted;
    }
    if (scenario_.repriced_at_once > 0 && at_ms >= next_repricing_ms_) write_repricing(out, at_ms);
    const double listings_due =
        scenario_.listings_per_s * scenario_.scale * static_cast<double>(at_ms) / 1000;
    for (; listings_ + scenario_.listings_at_once <= listings_due; listings_ += scenario_.listings_at_once) {
      written += write_listings(out, at_ms) + write_delistings(out, at_ms);
    }
    return written;
  }

  [[nodiscard]] ReadFields read_fields() const override {
    return {.few = kPriceFields, .link = "underlying"};
  }

 private:
  void weigh_families() {
    family_totals_.clear();
    chain_totals_.clear();
    double total = 0;
    double chain_total = 0;
    for (const Family& family : universe_.families) {
      const bool has_chain = universe_.instruments[family.end - 1].is_option();
      family_totals_.push_back(total += family.activity * member_totals_[family.end - 1]);
      chain_totals_.push_back(chain_total += has_chain ? family.activity : 0);
    }
  }

  void move_hot_set() {
    std::vector<Family>& families = universe_.families;
    for (auto left = std::llround(kHotSetTurnover * static_cast<double>(families.size())); left > 0; --left) {
      Family& one = families[random_.below(families.size())];
      std::swap(one.activity, families[random_.below(families.size())].activity);
    }
    weigh_families();
    next_hot_set_ms_ += kHotSetStepMs;
  }

  /// A moment in the interval before `at_ms`, early enough for the venue's message to have arrived.
  std::int64_t event_time(const Family& family, std::int64_t at_ms) {
    return kRunStart + at_ms * kMillisecond - std::llround(kVenues[family.venue].latency_ns) -
           static_cast<std::int64_t>(random_.below(kBatchIntervalMs * kMillisecond));
  }

  void trade(Instrument& instrument) {
    LiveValues& live = instrument.live;
    live[kLast] = live[live[kBid] > 0 && random_.chance(0.5) ? kBid : kAsk];
    live[kHigh] = std::max(live[kHigh], live[kLast]);
    live[kLow] = live[kLow] < 0 ? live[kLast] : std::min(live[kLow], live[kLast]);
    live[kLastSize] = random_size(random_, instrument.kind);
    live[kVolume] += live[kLastSize];
  }

  void move_quote(const Family& family, Instrument& instrument) {
    LiveValues& live = instrument.live;
    const bool bid_side = random_.chance(0.5);
    live[bid_side ? kBidSize : kAskSize] = random_size(random_, instrument.kind);
    if (random_.chance(0.1)) live[bid_side ? kAskSize : kBidSize] = random_size(random_, instrument.kind);
    if (!random_.chance(0.3)) return;
    std::int64_t& price = live[bid_side ? kBid : kAsk];
    const std::int64_t tick = tick_size(family, instrument, static_cast<double>(price));
    const std::int64_t step = tick * (1 + static_cast<std::int64_t>(random_.exponential(1)));
    const bool can_narrow = live[kAsk] - live[kBid] > step;
    const bool narrows = can_narrow && random_.chance(0.6);
    price = std::max<std::int64_t>(0, price + (narrows == bid_side ? step : -step));
  }

  std::size_t write_ticks(TextFile& out, std::int64_t at_ms, std::size_t wanted) {
    std::set<std::size_t> touched;
    JsonMembers sets;
    while (sets.size() < wanted) {
      const Family& family = universe_.families[random_.weighted(family_totals_)];
      const std::size_t index =
          family.begin +
          random_.weighted(std::span(member_totals_).subspan(family.begin, family.end - family.begin));
      Instrument& instrument = universe_.instruments[index];
      if (!instrument.listed || !touched.insert(index).second) continue;
      const LiveValues before = instrument.live;
      if (random_.chance(kTradeShare)) {
        trade(instrument);
      } else {
        move_quote(family, instrument);
      }
      stamp(random_, kVenues[family.venue], instrument.live, event_time(family, at_ms));
      sets.push_back(json_update(universe_, index, before));
    }
    write_batch(out, at_ms, sets);
    return sets.size();
  }

  /// Reprices neighbouring chains in one batch, on top of the usual rate.
  void write_repricing(TextFile& out, std::int64_t at_ms) {
    constexpr std::int64_t kIntervalMs = 2000;
    const auto wanted = static_cast<std::size_t>(scenario_.repriced_at_once * scenario_.scale);
    JsonMembers sets;
    for (std::size_t family = random_.below(universe_.families.size()); sets.size() < wanted; ++family)
      std::ranges::move(requote_chain(at_ms, universe_.families[family % universe_.families.size()]),
                        back_inserter(sets));
    write_batch(out, at_ms, sets);
    next_repricing_ms_ += kIntervalMs;
  }

  JsonMembers requote_chain(std::int64_t at_ms, Family& family) {
    family.spot = random_.log_normal(family.spot, 0.001);
    std::int64_t time = event_time(family, at_ms);
    JsonMembers sets;
    for (std::size_t index = family.begin; index < family.end; ++index) {
      Instrument& instrument = universe_.instruments[index];
      if (!instrument.listed || instrument.kind == Kind::kBond) continue;
      const LiveValues before = instrument.live;
      requote(random_, family, instrument);
      for (const Live size : {kBidSize, kAskSize}) {
        if (random_.chance(0.3)) instrument.live[size] = random_size(random_, instrument.kind);
      }
      stamp(random_, kVenues[family.venue], instrument.live,
            time += std::llround(300 + random_.exponential(4000)));
      sets.push_back(json_update(universe_, index, before));
    }
    return sets;
  }

  /// Lists what has been away longest, so new series come first and deleted keys are reused later.
  std::size_t write_listings(TextFile& out, std::int64_t at_ms) {
    JsonMembers sets;
    for (; std::ssize(sets) < scenario_.listings_at_once && !unlisted_.empty(); unlisted_.pop_front()) {
      Instrument& instrument = universe_.instruments[unlisted_.front()];
      const Family& family = universe_.families[instrument.family];
      instrument.listed = true;
      stamp(random_, kVenues[family.venue], instrument.live, event_time(family, at_ms));
      sets.push_back(json_listing(universe_, unlisted_.front()));
    }
    write_batch(out, at_ms, sets);
    return sets.size();
  }

  std::size_t write_delistings(TextFile& out, std::int64_t at_ms) {
    JsonMembers keys;
    const std::size_t count = universe_.instruments.size();
    for (std::size_t index = random_.below(count); std::ssize(keys) < scenario_.listings_at_once; ++index) {
      Instrument& instrument = universe_.instruments[index % count];
      if (!instrument.listed || instrument.expiry == 0) continue;
      instrument.listed = false;
      unlisted_.push_back(index % count);
      keys.push_back(key_of(universe_.families[instrument.family], instrument));
    }
    out.print("{{\"at_ms\":{},\"delete\":[\"{}\"]}}\n", at_ms, fmt::join(keys, "\",\""));
    return keys.size();
  }

  Scenario scenario_;
  Random random_;
  Universe universe_;
  std::vector<double> member_totals_;  ///< Running totals of activity, restarting at each family.
  std::vector<double> family_totals_;
  std::vector<double> chain_totals_;
  std::deque<std::size_t> unlisted_;
  std::int64_t next_hot_set_ms_ = kHotSetStepMs;
  std::int64_t next_repricing_ms_ = 0;
  double requotes_due_ = 0;
  double listings_ = 0;
};

}  // namespace

std::unique_ptr<Source> market_source(const Scenario& scenario) { return std::make_unique<Market>(scenario); }

}  // namespace kestrel::lab::generate
