#include "lab/crowd/crowd.h"

#include <numeric>

#include "lab/crowd/counting_listener.h"
#include "lab/crowd/listener.h"
#include "lab/crowd/wait_model.h"
#include "lab/parallel.h"
#include "lab/workload/generate/random.h"

namespace kestrel::lab::crowd {
namespace {

using namespace std::chrono_literals;

struct Member {
  Asking ask;
  Experience modelled;
};

Figures waits_of(const std::vector<Experience>& experiences) {
  std::vector<Duration> prices;
  std::vector<Duration> records;
  for (const Experience& experience : experiences) {
    prices.push_back(experience.prices_wait);
    records.push_back(experience.records_wait);
  }
  return {{kReadKindNames[kNewPrices], percentiles(prices)},
          {kReadKindNames[kNewRecords], percentiles(records)}};
}

Figures gaps_of(const std::vector<Experience>& experiences) {
  std::uint64_t gaps = 0;
  std::uint64_t abandoned = 0;
  for (const Experience& experience : experiences) {
    gaps += experience.gaps;
    abandoned += experience.skips;
  }
  return {{"count", gaps}, {"abandoned", abandoned}};
}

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
        watched_{settings_.warm_up, checked_length(air, settings_)},
        tally_(watched_),
        map_(map_air(air, settings_.warm_up)),
        counted_air_(CountedAir::of(map_, settings_.warm_up)),
        members_(settings_.link.terminals) {
    for (const auto& keys : settings_.portfolios)
      needs_.emplace_back(Needs(map_, keys, false), Needs(map_, keys, true));
  }

  Outcome run() {
    for_each_number(members_.size(), settings_.threads, [this](std::size_t number) { model(number); });
    Figures figures = tally_.summary(map_.beacon.cycle);
    std::vector<std::size_t> numbers(members_.size());
    std::iota(numbers.begin(), numbers.end(), 0);
    figures["terminals_decoding"] =
        std::ranges::count_if(numbers, [this](std::size_t number) { return decodes(number); });
    const std::size_t half = std::min(settings_.sample / 2, numbers.size());
    figures["full_terminals"]["evenly_spread"] = compare(spread_over(numbers, half));
    std::erase_if(numbers, [&](std::size_t number) { return members_[number].modelled.skips == 0; });
    figures["full_terminals"]["among_those_that_abandoned_a_gap"] =
        compare(spread_over(numbers, std::min(half, numbers.size())));
    return {figures, {{"model", tally_.curves()}}};
  }

 private:
  static std::vector<std::size_t> spread_over(const std::vector<std::size_t>& numbers, std::size_t count) {
    std::vector<std::size_t> chosen;
    while (chosen.size() < count)
      chosen.push_back(numbers[(2 * chosen.size() + 1) * numbers.size() / (2 * count)]);
    return chosen;
  }

  [[nodiscard]] LostPackets losses_of(std::size_t number) const {
    return draw_losses(map_, workload::Weather(settings_.link, number), watched_.start);
  }

  [[nodiscard]] bool decodes(std::size_t number) const {
    return !counted_air_ || number * settings_.decoding % members_.size() < settings_.decoding;
  }

  void model(std::size_t number) {
    generate::Random random(settings_.link.seed, number);
    const std::size_t portfolio = random.below(needs_.size());
    const Duration asked = settings_.warm_up + kTick * random.below(settings_.asking / kTick);
    const LostPackets lost = losses_of(number);
    const Hearing hearing =
        decodes(number) ? listen(map_, lost, watched_.start) : listen_by_counting(*counted_air_, lost);
    const auto& [prices, records] = needs_[portfolio];
    const Experience modelled{hearing.record.gaps(), hearing.record.gaps_abandoned(),
                              prices.wait(hearing, asked), records.wait(hearing, asked)};
    members_[number] = {{asked, &settings_.portfolios[portfolio]}, modelled};
    Account account{
        .watched = watched_,
        .reads = {{kNewPrices, asked, modelled.prices_wait}, {kNewRecords, asked, modelled.records_wait}},
        .unnoticed = hearing.unnoticed};
    prices.add_gaps(hearing, account);
    tally_.add(account);
  }

  [[nodiscard]] Figures compare(const std::vector<std::size_t>& numbers) const {
    std::vector<Experience> full(numbers.size());
    for_each_number(numbers.size(), settings_.threads, [&](std::size_t place) {
      full[place] =
          run_full_terminal(air_, map_, settings_.link.terminal_cache_bytes, losses_of(numbers[place]),
                            settings_.warm_up, members_[numbers[place]].ask);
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
            {"gaps", gaps_of(full)},
            {"modelled_gaps", gaps_of(modelled)},
            {"waits_within_1_s", same_waits},
            {"wait_s", waits_of(full)},
            {"modelled_wait_s", waits_of(modelled)}};
  }

  const RecordedAir& air_;
  CrowdSettings settings_;
  Stretch watched_;
  Tally tally_;
  AirMap map_;
  std::optional<CountedAir> counted_air_;
  std::vector<std::pair<Needs, Needs>> needs_;  ///< For each portfolio: its prices, and its whole records.
  std::vector<Member> members_;
};

}  // namespace

Outcome run_crowd(const RecordedAir& air, CrowdSettings settings) {
  if (settings.portfolios.empty()) throw InputError("the workload has no reads");
  return Crowd(air, std::move(settings)).run();
}

}  // namespace kestrel::lab::crowd
