#include "lab/workload/weather.h"

#include <algorithm>

#include "lab/workload/digest.h"

namespace kestrel::lab::workload {

Weather::Weather(const LinkProfile& link, std::size_t terminal)
    : link_(link), random_(combine(link.seed, terminal)) {
  const double position = link.position_of(terminal);
  double first = 0;
  for (const LossClass& loss : link.loss) {
    if (position >= first && position < first + loss.share) loss_ = loss;
    first += loss.share;
  }
  std::erase_if(link_.fades, [position](const Fade& fade) {
    return position < fade.first || position >= fade.first + fade.share;
  });
  if (loss_.mean_bad <= Duration::zero()) {
    spell_end_ = Duration::max();
    return;
  }
  bad_ = happens(seconds(loss_.mean_bad) / seconds(loss_.mean_bad + loss_.mean_good));
  spell_end_ = spell_length();
}

Weather::Weather(const LinkProfile& link, std::size_t terminal, unsigned port) : Weather(link, terminal) {
  port_luck_.emplace(combine(combine(link.seed, terminal), port));
}

Duration Weather::spell_length() {
  return from_seconds(-std::log1p(-uniform()) * seconds(bad_ ? loss_.mean_bad : loss_.mean_good));
}

double Weather::loss_at(Duration at) {
  while (at >= spell_end_) {
    bad_ = !bad_;
    spell_end_ += spell_length();
  }
  double loss = bad_ ? loss_.loss_bad : loss_.loss_good;
  for (const Fade& fade : link_.fades) {
    if (at >= fade.start && at < fade.start + fade.length) loss += fade.loss;
  }
  return loss;
}

Duration Weather::next_change(Duration at) const {
  Duration change = spell_end_;
  for (const Fade& fade : link_.fades) {
    for (const Duration edge : {fade.start, fade.start + fade.length}) {
      if (edge > at) change = std::min(change, edge);
    }
  }
  return change;
}

std::vector<std::uint32_t> Weather::losses_among(std::span<const Duration> arrivals, Duration zero) {
  std::vector<std::uint32_t> lost;
  const auto in_run = [zero](Duration arrival) { return arrival - zero; };
  for (auto next = arrivals.begin(); next != arrivals.end();) {
    const double loss = loss_at(in_run(*next));
    const auto end = std::ranges::lower_bound(next, arrivals.end(), next_change(in_run(*next)), {}, in_run);
    for (; loss > 0; ++next) {
      const double spared = loss >= 1 ? 0 : std::floor(std::log1p(-uniform()) / std::log1p(-loss));
      if (spared >= static_cast<double>(end - next)) break;
      next += static_cast<std::ptrdiff_t>(spared);
      lost.push_back(static_cast<std::uint32_t>(next - arrivals.begin()));
    }
    next = end;
  }
  return lost;
}

Fate Weather::next(Duration at) {
  constexpr double kDeafLoss = 0.9;
  const double loss = loss_at(at);
  if (happens(loss)) return {.lost = true, .deaf = loss >= kDeafLoss};
  Fate fate{.deaf = loss >= kDeafLoss, .duplicated = happens(link_.duplicate_share)};
  if (link_.jitter > Duration::zero()) {
    last_in_order_ = std::max(last_in_order_, at + from_seconds(luck() * seconds(link_.jitter)));
    fate.held = last_in_order_ - at;
  }
  fate.reordered = happens(link_.reorder_share);
  if (fate.reordered) fate.held += link_.reorder_delay;
  return fate;
}

}  // namespace kestrel::lab::workload
