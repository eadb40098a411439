#include "lab/workload/weather.h"

#include <algorithm>

#include "lab/workload/digest.h"

namespace kestrel::lab {

Weather::Weather(const LinkProfile& link, std::size_t terminal)
    : link_(link), random_(combine(link.seed, terminal)) {
  const double position = (static_cast<double>(terminal) + 0.5) / static_cast<double>(link.terminals);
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

Fate Weather::next(Duration at) {
  if (happens(loss_at(at))) return {.lost = true};
  Fate fate{.duplicated = happens(link_.duplicate_share)};
  if (link_.jitter > Duration::zero()) {
    last_in_order_ = std::max(last_in_order_, at + from_seconds(uniform() * seconds(link_.jitter)));
    fate.held = last_in_order_ - at;
  }
  fate.reordered = happens(link_.reorder_share);
  if (fate.reordered) fate.held += link_.reorder_delay;
  return fate;
}

}  // namespace kestrel::lab
