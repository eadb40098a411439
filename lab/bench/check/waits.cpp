#include "lab/bench/check/waits.h"

namespace kestrel::lab::check {

std::string kind_of(const recording::Ask& ask, const recording::Portfolio& portfolio, bool tuned_in,
                    bool repeat) {
  if (ask.purpose == recording::Purpose::kPinned) return "pinned";
  if (ask.purpose == recording::Purpose::kPowerOnWatchlist) return "power_on_watchlist";
  const std::string grade = portfolio.valued ? "valuation" : portfolio.prices ? "prices" : "records";
  if (ask.purpose == recording::Purpose::kPowerOn) return "power_on_" + grade;
  if (!tuned_in) return "tuning_in";
  if (repeat && portfolio.standing) return "watched";
  return "new_" + grade;
}

Wait wait_of(std::span<const recording::Answered* const> steps, recording::Time due,
             const Deafness& deafness) {
  Wait wait;
  recording::Time from = due;
  Duration paused{};
  for (const recording::Answered* step : steps) {
    from += step->paused - std::exchange(paused, step->paused);  // A pause comes straight after an answer.
    wait.whole += step->at - from;
    wait.listening += step->at - from - deafness.between(from, step->at);
    from = step->at;
  }
  return wait;
}

void Waits::add(const recording::Ask& ask, const recording::Portfolio& portfolio, bool tuned_in, bool repeat,
                std::optional<Wait> wait) {
  const auto add_as = [&](const std::string& kind) {
    wait ? whole_[kind].add(wait->whole) : whole_[kind].add_endless();
    wait ? listening_[kind].add(wait->listening) : listening_[kind].add_endless();
  };
  const std::string kind = kind_of(ask, portfolio, tuned_in, repeat);
  add_as(kind);
  if (kind == "watched" || kind.starts_with("new_")) add_as("all");
  if (kind == "pinned" && tuned_in) add_as("pinned_tuned_in");
  if (kind.starts_with("new_")) add_as(portfolio.follows ? "new_dependent" : "new_declared");
  if (kind == "new_records" && !portfolio.follows) add_as("new_declared_records");
}

void Waits::describe(Result& result) const {
  constexpr Duration kUnit = std::chrono::seconds(1);
  const auto find = [](const std::map<std::string, Histogram>& waits, const char* kind) {
    return waits.contains(kind) ? waits.at(kind) : Histogram();
  };
  for (const char* kind : {"all", "watched", "new_valuation", "new_prices", "new_records",
                           "power_on_valuation", "power_on_prices", "power_on_records", "pinned"}) {
    result["wait_s"][kind] = find(whole_, kind).summary(kUnit);
    result["listening_wait_s"][kind] = find(listening_, kind).summary(kUnit, {50, 90, 95, 99});
  }
  for (const char* kind : {"power_on_watchlist", "tuning_in", "new_declared", "new_declared_records",
                           "new_dependent", "pinned_tuned_in"})
    result["other_wait_s"][kind] = find(whole_, kind).summary(kUnit);
}

}  // namespace kestrel::lab::check
