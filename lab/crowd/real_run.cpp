#include "lab/crowd/real_run.h"

#include <set>

namespace kestrel::lab::crowd {
namespace {

constexpr Duration kTimeToFallInStep = std::chrono::seconds(4);

check::Spell span_of(const recording::RunFolder& run) {
  check::Spell span;
  recording::read_events(
      run.run_log(), [&](const recording::RunStarted& started) { span.from = started.at; },
      [&](const recording::RunEnded& ended) { span.to = ended.at; });
  if (span.to == recording::Time::max())
    throw InputError(run.run_log().string() + " records no finished run");
  return span;
}

/// The recording has a clock of its own. No report reached it sooner than the link's delay after the tap.
recording::Time find_origin(const AirMap& air, const check::AirRecord& tapped, Duration delay) {
  recording::Time origin;
  for (const auto& [at, version] : air.newest_aired) {
    const recording::Time aired = tapped.aired(version);
    if (aired != recording::Time::max()) origin = std::max(origin, aired + delay - at);
  }
  if (origin == recording::Time() || tapped.last_lineage() != air.lineage)
    throw InputError("the air was not recorded in this run");
  return origin;
}

bool holds(const Stretch& stretch, Duration at) { return at >= stretch.start && at < stretch.end; }

}  // namespace

RealRun::RealRun(const recording::RunFolder& run, const workload::LinkProfile& link, const AirMap& air,
                 Duration warm_up)
    : run_(run),
      air_(air),
      warm_up_(warm_up),
      tapped_(run, link.channels, span_of(run).from, findings_),
      publishing_(run.publisher_log(), tapped_, findings_),
      evidence_{link, tapped_, publishing_, span_of(run)},
      origin_(find_origin(air, tapped_[kRestChannel], link.delay)) {
  for (std::uint32_t place = 0; place < air.digests.size(); ++place)
    places_.emplace(air.digests[place], place);
  if (watched().end - watched().start < std::chrono::seconds(1))
    throw InputError("the run ended before any terminal was tuned in");
}

Stretch RealRun::watched() const {
  return {zero() + warm_up_, std::min(on_air(evidence_.run.to), air_.arrivals.back())};
}

LostPackets RealRun::find_packets(const std::vector<workload::Digest>& digests) const {
  std::set<std::uint32_t> lost;
  for (const workload::Digest digest : digests) {
    // A spare of a lone seal is an exact copy, so each drop stands for one more of them.
    auto [copy, end] = places_.equal_range(digest);
    while (copy != end && !lost.insert(copy->second).second) ++copy;
  }
  return {lost.begin(), lost.end()};
}

void RealRun::add_first_reads(const check::Life& life, RealTerminal& terminal) const {
  std::map<std::uint32_t, Duration> answered;
  for (const recording::Answered& answer : life.answers) {
    if (answer.ask.purpose == recording::Purpose::kWorkload) answered[answer.ask.id] = on_air(answer.at);
  }
  recording::Portfolio latest;
  const auto add_portfolio = [&](recording::Portfolio& portfolio) {
    if (portfolio.standing && !terminal.standing) terminal.standing = portfolio;
    latest = std::move(portfolio);
  };
  const auto add_ask = [&](const recording::Ask& ask) {
    const Duration due = zero() + ask.due;
    const bool modelled = !latest.standing && !latest.follows && (latest.whole || latest.prices);
    if (ask.purpose != recording::Purpose::kWorkload || ask.portfolio != latest.id || !modelled) return;
    if (!holds(terminal.account.watched, due)) return;
    const Duration wait = answered.contains(ask.id) ? answered[ask.id] - due : kNever;
    terminal.account.reads.push_back({latest.prices ? kNewPrices : kNewRecords, due, wait});
    terminal.asked_for.push_back(latest);
  };
  recording::read_events(run_.terminal(terminal.number, "plan"), add_portfolio, add_ask);
}

// A terminal of the bench asks for its standing portfolio again whenever a gap opens.
void RealRun::add_gaps(const check::TerminalRecord& record, RealTerminal& terminal) const {
  const check::Life& life = record.lives.front();
  std::set<Duration> answers;
  for (const recording::Answered& answer : life.answers) {
    if (record.stands(answer.ask) && answer.step == recording::Step::kWhole)
      answers.insert(on_air(check::made_at(answer)));
  }
  const auto add = [&](recording::Time from, recording::Time to, bool abandoned) {
    const Stretch open{on_air(from), on_air(to)};
    const auto answer = answers.lower_bound(open.end);
    const Duration back = answer == answers.end() ? kNever : *answer;
    terminal.account.add({open, abandoned}, terminal.standing ? back : open.end);
  };
  for (const check::Gap& gap : life.gaps) {
    recording::Time from = gap.open.from;
    bool abandoned = !gap.repaired && on_air(gap.open.to) != kNever;
    // A portfolio of prices waits only for the first section.
    for (const check::Spell& whole :
         terminal.standing&& terminal.standing->prices ? gap.prices_whole : std::vector<check::Spell>()) {
      if (from < whole.from) add(from, whole.from, std::exchange(abandoned, false));
      from = whole.to;
    }
    if (from < gap.open.to || from == gap.open.from) add(from, gap.open.to, std::exchange(abandoned, false));
  }
}

std::optional<RealTerminal> RealRun::terminal(std::size_t number) const {
  const check::TerminalRecord record(run_, number, evidence_.run.to);
  if (record.lives.empty()) return std::nullopt;
  const check::Life& life = record.lives.front();
  const Stretch tuned_in{on_air(life.on.from) + warm_up_, std::min(on_air(life.on.to), watched().end)};
  if (tuned_in.end <= tuned_in.start) return std::nullopt;

  check::Findings findings(evidence_.run.from);
  check::judge_terminal(record, evidence_, findings);
  RealTerminal terminal{
      .number = number,
      .in_step = std::max(on_air(life.on.from), Duration::zero()) + kTimeToFallInStep,
      .account = {.watched = tuned_in, .unnoticed = findings.count(check::Promise::kNothingAfterGap)},
      .lost = find_packets(record.dropped),
      .kernel_drops = life.usage.kernel_drops};
  add_first_reads(life, terminal);
  add_gaps(record, terminal);
  return terminal;
}

}  // namespace kestrel::lab::crowd
