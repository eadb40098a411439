#include "lab/crowd/tally.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <span>

namespace kestrel::lab::crowd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSlot = 1ms;
constexpr std::size_t kSlotsInAPoint = 100;

Figures in_seconds(Duration wait) {
  return wait == kNever ? Figures() : Figures(std::round(seconds(wait) * 1000) / 1000);
}

double mean_of(const auto& numbers) {
  return std::reduce(numbers.begin(), numbers.end(), 0.0) / static_cast<double>(numbers.size());
}

/// Pairs of a wait and the share of reads that waited at least as long, closer together towards the longest.
Figures tail_of(std::vector<Duration> waits) {
  std::ranges::sort(waits, std::greater());
  Figures points = Figures::array();
  for (std::size_t rank = 1; rank <= waits.size(); rank += rank / 50 + 1) {
    points.push_back(Figures::array(
        {in_seconds(waits[rank - 1]), static_cast<double>(rank) / static_cast<double>(waits.size())}));
  }
  return points;
}

}  // namespace

Figures percentiles(std::vector<Duration> waits) {
  std::ranges::sort(waits);
  Figures figures{{"count", waits.size()}, {"unfinished", std::ranges::count(waits, kNever)}};
  for (const auto& [name, share] :
       {std::pair{"p50", 0.5}, {"p99", 0.99}, {"p99.9", 0.999}, {"p99.99", 0.9999}, {"max", 1.0}}) {
    if (waits.empty()) break;
    const auto rank = static_cast<std::size_t>(std::ceil(share * static_cast<double>(waits.size())));
    figures[name] = in_seconds(waits[rank - 1]);
  }
  return figures;
}

Tally::Census::Census(Stretch whole) : whole_(whole), steps_(slot(whole.end) + 1) {}

std::size_t Tally::Census::slot(Duration at) const {
  return (std::clamp(at, whole_.start, whole_.end) - whole_.start) / kSlot;
}

void Tally::Census::add(Stretch stretch) {
  if (stretch.end <= stretch.start) return;
  ++steps_[slot(stretch.start)];
  --steps_[slot(stretch.end)];
}

std::vector<std::int64_t> Tally::Census::counts() const {
  std::vector<std::int64_t> counts(steps_.size() - 1);
  std::partial_sum(steps_.begin(), steps_.end() - 1, counts.begin());
  return counts;
}

Tally::Tally(Stretch whole) : whole_(whole), present_(whole), in_a_gap_(whole), unable_(whole) {}

void Tally::add(const Account& account) {
  const std::scoped_lock lock(mutex_);
  ++terminals_;
  present_.add(account.watched);
  gaps_ += account.gaps.size();
  long_gaps_ += std::ranges::count_if(account.gaps, &Gap::is_long);
  abandoned_ += std::ranges::count_if(account.gaps, &Gap::abandoned);
  unnoticed_ += account.unnoticed;
  for (const Gap& gap : account.gaps)
    in_a_gap_.add({gap.open.start, std::min(gap.open.end, account.watched.end)});
  for (Duration counted{}; const Stretch& outage : account.outages) {
    unable_.add({std::max(outage.start, counted), std::min(outage.end, account.watched.end)});
    counted = std::max(counted, outage.end);
  }
  for (const Waited& read : account.reads) waits_.at(read.kind).push_back(read.wait);
}

std::vector<double> Tally::shares(const Census& census) const {
  std::vector<double> shares;
  std::ranges::transform(census.counts(), present_.counts(), std::back_inserter(shares),
                         [](std::int64_t count, std::int64_t present) {
                           return static_cast<double>(count) /
                                  static_cast<double>(std::max<std::int64_t>(present, 1));
                         });
  return shares;
}

Figures Tally::describe(const Census& census) const {
  const std::vector<std::int64_t> counts = census.counts();
  return {
      {"mean", mean_of(counts)}, {"most", std::ranges::max(counts)}, {"mean_share", mean_of(shares(census))}};
}

Figures Tally::summary(Duration cycle) const {
  const double length = seconds(whole_.end - whole_.start);
  Figures figures{{"terminals", terminals_},
                  {"seconds", length},
                  {"cycle_s", seconds(cycle)},
                  {"gaps", gaps_},
                  {"gaps_per_cycle", static_cast<double>(gaps_) * seconds(cycle) / length},
                  {"gaps_over_100_ms", long_gaps_},
                  {"gaps_abandoned", abandoned_},
                  {"unnoticed", unnoticed_},
                  {"terminals_in_a_gap", describe(in_a_gap_)},
                  {"terminals_that_cannot_answer", describe(unable_)}};
  for (std::size_t kind = 0; kind < waits_.size(); ++kind) {
    if (!waits_[kind].empty()) figures["wait_s"][kReadKindNames[kind]] = percentiles(waits_[kind]);
  }
  return figures;
}

Figures Tally::curves() const {
  Figures curves{{"cannot_answer", Figures::array()}, {"waits", Figures::object()}};
  const std::vector<double> unable = shares(unable_);
  for (std::size_t first = 0; first + kSlotsInAPoint <= unable.size(); first += kSlotsInAPoint) {
    curves["cannot_answer"].push_back(
        Figures::array({in_seconds(whole_.start + kSlot * first),
                        mean_of(std::span(unable).subspan(first, kSlotsInAPoint))}));
  }
  for (std::size_t kind = 0; kind < waits_.size(); ++kind) {
    if (!waits_[kind].empty()) curves["waits"][kReadKindNames[kind]] = tail_of(waits_[kind]);
  }
  return curves;
}

}  // namespace kestrel::lab::crowd
