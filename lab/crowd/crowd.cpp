#include "lab/crowd/crowd.h"

#include <nlohmann/json.hpp>
#include <numeric>

#include "lab/crowd/wait_model.h"
#include "lab/generate/random.h"
#include "lab/simulate/parallel.h"

namespace kestrel::lab::crowd {
namespace {

using namespace std::chrono_literals;
using Figures = nlohmann::ordered_json;

struct Member {
  Ask ask;
  Experience modelled;

  std::uint64_t unnoticed = 0;
};

/// A wait that outlasts the recording is null.
Figures percentiles(std::vector<Duration> waits) {
  std::ranges::sort(waits);
  Figures figures{{"count", waits.size()}, {"unfinished", std::ranges::count(waits, kNever)}};
  for (const auto& [name, share] :
       {std::pair{"p50", 0.5}, {"p99", 0.99}, {"p99.9", 0.999}, {"p99.99", 0.9999}, {"max", 1.0}}) {
    if (waits.empty()) break;
    const Duration wait =
        waits[static_cast<std::size_t>(std::ceil(share * static_cast<double>(waits.size()))) - 1];
    figures[name] = wait == kNever ? Figures() : Figures(std::round(seconds(wait) * 1000) / 1000);
  }
  return figures;
}

Figures waits_of(const std::vector<Experience>& experiences) {
  std::vector<Duration> prices;
  std::vector<Duration> records;
  for (const Experience& experience : experiences) {
    prices.push_back(experience.prices_wait);
    records.push_back(experience.records_wait);
  }
  return {{"new_prices", percentiles(prices)}, {"new_records", percentiles(records)}};
}

/// Counts the terminals that are in a gap at each millisecond. Any thread may add to it.
class GapCensus {
 public:
  GapCensus(Duration start, Duration end) : start_(start), end_(end), steps_(slot(end) + 1) {}

  void add(const Hearing::Gap& gap) {
    ++steps_[slot(gap.start)];
    --steps_[slot(gap.end)];
    // Shorter ones come when a block that needs its parity is overtaken by the next.
    if (gap.end - gap.start > 100ms) ++long_gaps_;
  }

  [[nodiscard]] std::uint64_t long_gaps() const { return long_gaps_; }
  [[nodiscard]] Figures summary() const {
    std::vector<std::int64_t> counts(steps_.begin(), steps_.end() - 1);
    std::partial_sum(counts.begin(), counts.end(), counts.begin());
    return {{"mean", std::reduce(counts.begin(), counts.end(), 0.0) / static_cast<double>(counts.size())},
            {"most", std::ranges::max(counts)}};
  }

 private:
  [[nodiscard]] std::size_t slot(Duration at) const { return (std::min(at, end_) - start_) / 1ms; }

  Duration start_;
  Duration end_;
  std::vector<std::atomic<std::int64_t>> steps_;
  std::atomic<std::uint64_t> long_gaps_ = 0;
};

Duration checked_length(const RecordedAir& air, const CrowdSettings& settings) {
  if (air.packets.empty() || air.packets.back().first < settings.warm_up + settings.asking) {
    throw InputError("the recording ends before the last read is asked for");
  }
  return air.packets.back().first;
}

class Crowd {
 public:
  Crowd(const RecordedAir& air, CrowdSettings settings)
      : air_(air),
        settings_(std::move(settings)),
        census_(settings_.warm_up, checked_length(air, settings_)),
        map_(map_air(air, settings_.warm_up)),
        members_(settings_.link.terminals) {
    const auto last_group = static_cast<GroupIndex>(map_.beacon.schema.groups.size() - 1);
    for (const auto& keys : settings_.portfolios)
      needs_.emplace_back(Needs(map_, keys, kFirstGroup), Needs(map_, keys, last_group));
  }

  Figures run() {
    simulate::for_each_number(members_.size(), settings_.threads,
                              [this](std::size_t number) { model(number); });
    Figures figures = summarize();
    std::vector<std::size_t> numbers(members_.size());
    std::iota(numbers.begin(), numbers.end(), 0);
    const std::size_t half = std::min(settings_.sample / 2, numbers.size());
    figures["full_terminals"]["evenly_spread"] = compare(spread_over(numbers, half));
    std::erase_if(numbers, [&](std::size_t number) { return members_[number].modelled.skips == 0; });
    figures["full_terminals"]["among_those_that_abandoned_a_gap"] =
        compare(spread_over(numbers, std::min(half, numbers.size())));
    return figures;
  }

 private:
  static std::vector<std::size_t> spread_over(const std::vector<std::size_t>& numbers, std::size_t count) {
    std::vector<std::size_t> chosen;
    while (chosen.size() < count)
      chosen.push_back(numbers[(2 * chosen.size() + 1) * numbers.size() / (2 * count)]);
    return chosen;
  }

  void model(std::size_t number) {
    generate::Random random(settings_.link.seed, number);
    const std::size_t portfolio = random.below(needs_.size());
    const Duration asked = settings_.warm_up + kTick * random.below(settings_.asking / kTick);
    const Hearing hearing = listen(map_, Weather(settings_.link, number), settings_.warm_up);
    const auto& [prices, records] = needs_[portfolio];
    members_[number] = {{asked, &settings_.portfolios[portfolio]},
                        {hearing.gaps.size(), hearing.skips.size(), prices.wait(hearing, asked),
                         records.wait(hearing, asked)},
                        hearing.unnoticed};
    for (const Hearing::Gap& gap : hearing.gaps) census_.add(gap);
  }

  [[nodiscard]] Figures summarize() const {
    std::vector<Experience> experiences;
    Experience total;
    std::uint64_t unnoticed = 0;
    for (const Member& member : members_) {
      experiences.push_back(member.modelled);
      total.gaps += member.modelled.gaps;
      total.skips += member.modelled.skips;
      unnoticed += member.unnoticed;
    }
    const Duration end = air_.packets.back().first;
    const double cycles = seconds(end - settings_.warm_up) / seconds(map_.beacon.cycle);
    return {{"terminals", members_.size()},
            {"seconds", seconds(end - settings_.warm_up)},
            {"cycle_s", seconds(map_.beacon.cycle)},
            {"gaps", total.gaps},
            {"gaps_per_cycle", static_cast<double>(total.gaps) / cycles},
            {"gaps_over_100_ms", census_.long_gaps()},
            {"gaps_abandoned", total.skips},
            {"unnoticed", unnoticed},
            {"terminals_in_a_gap", census_.summary()},
            {"wait_s", waits_of(experiences)}};
  }

  [[nodiscard]] Figures compare(const std::vector<std::size_t>& numbers) const {
    std::vector<Experience> full(numbers.size());
    simulate::for_each_number(numbers.size(), settings_.threads, [&](std::size_t place) {
      full[place] = run_full_terminal(air_, map_, settings_.link.terminal_cache_bytes,
                                      Weather(settings_.link, numbers[place]), settings_.warm_up,
                                      members_[numbers[place]].ask);
    });
    std::vector<Experience> modelled;
    std::size_t same_gaps = 0;
    std::size_t same_waits = 0;
    const auto close = [](Duration left, Duration right) { return std::chrono::abs(left - right) < 1s; };
    for (std::size_t place = 0; place < numbers.size(); ++place) {
      const Experience& model = modelled.emplace_back(members_[numbers[place]].modelled);
      if (model.gaps == full[place].gaps && model.skips == full[place].skips) ++same_gaps;
      if (close(model.prices_wait, full[place].prices_wait) &&
          close(model.records_wait, full[place].records_wait))
        ++same_waits;
    }
    return {{"count", numbers.size()},
            {"same_gaps", same_gaps},
            {"waits_within_1_s", same_waits},
            {"wait_s", waits_of(full)},
            {"modelled_wait_s", waits_of(modelled)}};
  }

  const RecordedAir& air_;
  CrowdSettings settings_;
  GapCensus census_;
  AirMap map_;
  std::vector<std::pair<Needs, Needs>> needs_;  ///< For each portfolio: its prices, and its whole records.
  std::vector<Member> members_;
};

}  // namespace

nlohmann::ordered_json run_crowd(const RecordedAir& air, CrowdSettings settings) {
  if (settings.portfolios.empty()) throw InputError("the workload has no reads");
  // Only loss is played, so there is no need to draw the rest.
  settings.link.jitter = {};
  settings.link.reorder_share = settings.link.duplicate_share = 0;
  return Crowd(air, std::move(settings)).run();
}

}  // namespace kestrel::lab::crowd
