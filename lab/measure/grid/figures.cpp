#include "lab/measure/grid/figures.h"

namespace kestrel::lab::grid {
namespace {

using namespace std::chrono_literals;
using check::Result;

constexpr std::size_t kSlowestListed = 8;
constexpr std::size_t kSecondsBetweenSamples = 5;

class ReadFigures {
 public:
  explicit ReadFigures(std::span<const Duration> committed_at) : committed_at_(committed_at) {}

  void add(std::size_t terminal, const ReadRecord& read, const recording::Portfolio& portfolio,
           const check::Deafness& deafness) {
    refused_ += read.refusals > 0 ? 1 : 0;
    if (read.ask.pause_millicycles > 0) return add_paused_snapshot(read);
    std::vector<const recording::Answered*> steps;
    for (const recording::Answered& step : read.steps) steps.push_back(&step);
    std::optional<check::Wait> wait;
    if (read.finished) wait = check::wait_of(steps, recording::Time(read.ask.due), deafness);
    const bool tuned_in = !portfolio.standing || is_warm(terminal, read);
    waits_.add(read.ask, portfolio, tuned_in, portfolio.standing, wait);
    if (read.ask.purpose != recording::Purpose::kWorkload || !tuned_in) return;

    const Duration age = read.finished ? age_of(read.steps.back()) : Duration::max();
    if (read.finished && !portfolio.follows) ages_.add(age);
    watch_reads_ += portfolio.standing ? 1 : 0;
    fresh_watch_reads_ += portfolio.standing && wait && wait->whole < kAtOnce && age < 1s ? 1 : 0;
    slowest_.emplace(wait ? seconds(wait->listening) : check::Histogram::kEndless,
                     Result{{"terminal", terminal},
                            {"kind", check::kind_of(read.ask, portfolio, true, portfolio.standing)},
                            {"follows_keys", portfolio.follows},
                            {"due_s", seconds(read.ask.due)},
                            {"aborts", read.aborts},
                            {"last_reason", read.last_reason}});
    if (slowest_.size() > kSlowestListed) slowest_.erase(std::prev(slowest_.end()));
  }

  void describe(Result& result) const {
    waits_.describe(result);
    result["answer_age_s"] = ages_.summary(1s);
    result["watched_fresh_share"] = check::share(fresh_watch_reads_, watch_reads_);
    result["reads_refused_at_first"] = refused_;
    std::uint64_t paused = 0;
    for (const auto& [ending, count] : paused_endings_) paused += count;
    result["aborted_share"] = check::share(paused_failures_, paused);
    result["paused_snapshots"] = paused_endings_;
    for (const auto& [wait, read] : slowest_) {
      result["slowest"].push_back(read);
      result["slowest"].back()["listening_wait_s"] = wait;
    }
  }

 private:
  static constexpr Duration kAtOnce = 100ms;

  /// A watch that is still collecting its records since power-on would hide the stalls of those that have
  /// them. Reads come in the order in which they ended.
  bool is_warm(std::size_t terminal, const ReadRecord& read) {
    const std::pair watch(terminal, read.ask.portfolio);
    if (read.finished) first_answered_.try_emplace(watch, read.steps.back().at.time_since_epoch());
    return first_answered_.contains(watch) && first_answered_.at(watch) <= read.ask.due;
  }

  [[nodiscard]] Duration age_of(const recording::Answered& answer) const {
    return answer.at.time_since_epoch() - committed_at_[std::min(answer.version, committed_at_.size() - 1)];
  }

  void add_paused_snapshot(const ReadRecord& read) {
    constexpr std::array kRoutes = {"held", "undone", "history"};
    const char* failure = read.aborts > 0 ? "aborted" : "unfinished";
    ++paused_endings_[read.finished ? kRoutes.at(read.steps.back().route) : failure];
    paused_failures_ += read.finished ? 0 : 1;
  }

  std::span<const Duration> committed_at_;
  check::Waits waits_;
  std::map<std::pair<std::size_t, std::uint32_t>, Duration> first_answered_;
  check::Histogram ages_;
  std::uint64_t watch_reads_ = 0;
  std::uint64_t fresh_watch_reads_ = 0;
  std::uint64_t refused_ = 0;
  std::map<std::string, std::uint64_t> paused_endings_;
  std::uint64_t paused_failures_ = 0;
  std::multimap<double, Result, std::greater<>> slowest_;
};

double megabytes(std::size_t bytes) { return static_cast<double>(bytes) / 1e6; }

void describe_terminals(const std::deque<PlayedTerminal>& terminals, double scale, Result& result) {
  double lived_s = 0;
  double worked_s = 0;
  double receiving_s = 0;
  Duration lateness{};
  Duration cycle{};
  std::size_t cache_bytes = 0;
  std::map<std::string, std::uint64_t> counts;
  for (const PlayedTerminal& terminal : terminals) {
    const TerminalRecord& record = terminal.record();
    lived_s += static_cast<double>(record.samples.size());
    worked_s += record.samples.back().worked_s;
    receiving_s += record.receiving_s;
    lateness = std::max(lateness, record.longest_between_drains);
    counts["gaps"] += record.samples.back().status.gaps;
    counts["gaps_not_repaired"] += record.samples.back().status.gaps_abandoned;
    counts["packets_lost_by_lateness"] += record.overflows;
    for (const StatusSample& sample : record.samples) {
      cache_bytes = std::max(cache_bytes, sample.status.cache_bytes);
      if (sample.at >= kFirstRead) cycle = std::max(cycle, sample.status.cycle);
    }
  }
  result["announced_cycle_s"] = seconds(cycle);
  result["terminals"] = {{"count", terminals.size()},
                         {"cpu_share", worked_s / lived_s / scale},
                         {"receiving_cpu_share", receiving_s / lived_s / scale},
                         {"longest_between_drains_s", seconds(lateness)},
                         {"largest_cache_mb", megabytes(cache_bytes)}};
  result["terminals"].update(counts);
}

Result timeline_of(const TerminalRecord& record) {
  Result columns;
  for (std::size_t index = 0; index < record.samples.size(); index += kSecondsBetweenSamples) {
    const auto& [at, status, worked_s] = record.samples[index];
    columns["at_s"].push_back(at / 1s);
    columns["cycle_ms"].push_back(status.cycle / 1ms);
    columns["cache_kb"].push_back(status.cache_bytes / 1000);
    columns["pages_kb"].push_back(status.page_bytes / 1000);
    columns["pages_lacking"].push_back(static_cast<std::int64_t>(status.pages_on_air - status.pages_held));
    columns["worked_ms"].push_back(from_seconds(worked_s) / 1ms);
  }
  return columns;
}

}  // namespace

Result figures_of(const std::deque<PlayedTerminal>& terminals,
                  const std::deque<recording::Portfolio>& portfolios, std::span<const Duration> committed_at,
                  double scale) {
  ReadFigures reads(committed_at);
  for (std::size_t number = 0; number < terminals.size(); ++number) {
    const TerminalRecord& record = terminals[number].record();
    for (const ReadRecord& read : record.reads)
      reads.add(number, read, portfolios[read.ask.portfolio], record.deafness);
  }
  Result result;
  reads.describe(result);
  describe_terminals(terminals, scale, result);
  result["first_terminal"] = timeline_of(terminals.front().record());
  return result;
}

}  // namespace kestrel::lab::grid
