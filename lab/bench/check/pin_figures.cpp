#include "lab/bench/check/pin_figures.h"

#include <numeric>
#include <set>

namespace kestrel::lab::check {

void PinFigures::add(const TerminalRecord& terminal) {
  asked_ += std::ranges::count(terminal.asks, recording::Purpose::kPinned, &recording::Ask::purpose);
  std::map<std::uint32_t, recording::Time> first_steps;
  for (const Life& life : terminal.lives) {
    for (const recording::Answered& answer : life.answers) {
      if (answer.ask.purpose != recording::Purpose::kPinned) continue;
      if (answer.step == recording::Step::kFirst) first_steps[answer.ask.id] = answer.at;
      if (answer.step == recording::Step::kSecond) add_finished(answer, first_steps[answer.ask.id]);
    }
  }
  std::set<std::uint32_t> aborted;
  for (const recording::PinAborted& abort : terminal.pin_aborts) {
    ++aborts_[abort.cause];
    aborted.insert(abort.ask);
  }
  ever_aborted_ += aborted.size();
}

// Disks turn without a seam, so cycles are counted from the run's start.
void PinFigures::add_finished(const recording::Answered& answer, recording::Time began) {
  ++by_route_.at(answer.route);
  const Duration cycle = std::max(evidence_.air.longest_cycle(), Duration(1));
  if (answer.route + 1U != by_route_.size()) return;
  in_a_later_cycle_ +=
      (answer.at - evidence_.run.from) / cycle > (began - evidence_.run.from) / cycle ? 1 : 0;
  after_a_whole_cycle_ += answer.at - began >= cycle ? 1 : 0;
}

void PinFigures::describe(Result& result) const {
  std::uint64_t aborts = 0;
  for (const auto& [cause, count] : aborts_) aborts += count;
  result["aborted_share"] = share(aborts, aborts + std::reduce(by_route_.begin(), by_route_.end()));
  result["pins"] = {
      {"asked", asked_},
      {"finished", {{"held", by_route_[0]}, {"undone", by_route_[1]}, {"history", by_route_[2]}}},
      {"from_history_in_a_later_cycle", in_a_later_cycle_},
      {"from_history_after_a_whole_cycle", after_a_whole_cycle_},
      {"ever_aborted", ever_aborted_},
      {"aborts", aborts_}};
}

}  // namespace kestrel::lab::check
