#include "lab/bench/recording/plan.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

#include "lab/workload/csv_rows.h"
#include "lab/workload/json_file.h"
#include "lab/workload/layout.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab::recording {
namespace {

constexpr std::size_t kWatchlistKeys = 100;
constexpr std::size_t kHottestRecords = 10'000;
constexpr double kFullRate = 40e6;

Portfolio whole_records(const workload::Layout& layout) {
  Portfolio portfolio{.fields = std::vector<std::uint32_t>(layout.field_count()), .whole = true};
  std::iota(portfolio.fields.begin(), portfolio.fields.end(), 0);
  return portfolio;
}

Portfolio read_portfolio(workload::Json line, const workload::Layout& layout) {
  Portfolio portfolio = workload::member(line, "fields") ? Portfolio{} : whole_records(layout);
  const auto include = [&](std::string_view name) {
    const auto field = static_cast<std::uint32_t>(layout.index_of(name));
    if (std::ranges::count(portfolio.fields, field) == 0) portfolio.fields.push_back(field);
    return field;
  };
  for (const workload::Json name : workload::list_at(line, "fields")) include(name);
  if (const auto followed = workload::member(line, "then_follow")) {
    portfolio.follows = true;
    portfolio.followed_field = include(*followed);
  }
  for (const workload::Json key : workload::list_at(line, "symbols")) portfolio.keys.emplace_back(key);
  const auto watch = workload::member(line, "watch");
  portfolio.standing = watch && static_cast<bool>(*watch);
  portfolio.prices =
      std::ranges::all_of(portfolio.fields, [&](std::size_t field) { return layout.in_first_group(field); });
  return portfolio;
}

workload::Digest identity_of(const Portfolio& portfolio) {
  workload::Digest identity = portfolio.follows ? portfolio.followed_field + 1 : 0;
  for (const std::string& key : portfolio.keys)
    identity = workload::combine(workload::digest_text(key), identity);
  for (const workload::Digest field : portfolio.fields) identity = workload::combine(field, identity);
  return identity;
}

class TerminalPlan {
 public:
  TerminalPlan(const std::filesystem::path& file, Duration power_on) : log_(file), power_on_(power_on) {
    log_.write(PowerOn{power_on});
  }

  [[nodiscard]] Duration power_on() const { return power_on_; }
  /// Whether it started late, and is still to be given the read that it asks at once.
  [[nodiscard]] bool awaits_first_read() const { return power_on_ > Duration::zero() && !has_read_; }

  /// Gives whether it is a first read.
  bool add_read(Portfolio portfolio, Duration due) {
    if (awaits_first_read()) due = power_on_;
    has_read_ = true;
    return add(std::move(portfolio), due, due == power_on_ ? Purpose::kPowerOn : Purpose::kWorkload);
  }

  bool add(Portfolio portfolio, Duration due, Purpose purpose) {
    portfolio.id = portfolios_;
    if (portfolio.standing)
      portfolio.id = standing_.emplace(identity_of(portfolio), portfolios_).first->second;
    last_ = {asks_++, portfolio.id, due, purpose};
    const bool first = portfolio.id == portfolios_;
    if (first) {
      log_.write(std::move(portfolio));
      ++portfolios_;
    }
    log_.write(last_);
    return first;
  }

  void pin_last(std::uint32_t pause_millicycles) {
    log_.write(Ask{asks_++, last_.portfolio, last_.due, Purpose::kPinned, pause_millicycles});
  }

 private:
  EventWriter log_;
  Duration power_on_;
  bool has_read_ = false;
  std::uint32_t portfolios_ = 0;
  std::uint32_t asks_ = 0;
  Ask last_;
  std::map<workload::Digest, std::uint32_t> standing_;
};

Duration asking_time(const std::filesystem::path& workload, Duration most) {
  Duration last{};
  workload::JsonLines lines(workload / "reads.jsonl");
  while (last < most &&
         lines.next([&last](workload::Json line) { last = workload::milliseconds_at(line, "at_ms"); })) {
  }
  return std::min(most, last + std::chrono::milliseconds(1));
}

using Plans = std::map<std::size_t, TerminalPlan>;

Plans start_plans(const RunFolder& run, const workload::LinkProfile& link, const PlanSettings& settings) {
  const std::size_t count =
      settings.terminals == 0 ? link.terminals : std::min(settings.terminals, link.terminals);
  std::mt19937_64 random(link.seed);
  std::vector<Duration> starts(count);
  const auto late = static_cast<std::size_t>(std::lround(static_cast<double>(count) * settings.late_share));
  std::uniform_int_distribution<Duration::rep> late_start(1, settings.asking.count());
  std::generate_n(starts.begin(), std::min(late, count), [&] { return Duration(late_start(random)); });
  std::ranges::shuffle(starts, random);
  Plans plans;
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t terminal = (2 * index + 1) * link.terminals / (2 * count);
    plans.try_emplace(terminal, run.terminal(terminal, "plan"), starts[index]);
  }
  return plans;
}

/// The hottest records are as many as on the full link, or fewer in proportion on a slower one.
void add_watchlists(Plans& plans, const std::filesystem::path& workload, const workload::LinkProfile& link) {
  const double scale = std::min(1.0, static_cast<double>(link.rate_bits_per_second) / kFullRate);
  const auto hottest = workload::popular_keys(workload, static_cast<std::size_t>(kHottestRecords * scale));
  const workload::Layout layout(workload);
  std::mt19937_64 random(link.seed);
  for (auto& [terminal, plan] : plans) {
    if (hottest.empty() || !plan.awaits_first_read()) continue;
    Portfolio watchlist = whole_records(layout);
    std::ranges::sample(hottest, std::back_inserter(watchlist.keys), kWatchlistKeys, random);
    plan.add(std::move(watchlist), plan.power_on(), Purpose::kPowerOnWatchlist);
  }
}

}  // namespace

Duration write_plans(const std::filesystem::path& workload, const RunFolder& run,
                     const PlanSettings& settings) {
  const workload::LinkProfile link = workload::read_link_profile(workload);
  const workload::Layout layout(workload);
  const Duration asking = asking_time(workload, settings.asking);
  Plans plans = start_plans(run, link, {settings.terminals, asking, settings.late_share});
  add_watchlists(plans, workload, link);

  Duration due{};
  std::size_t first_reads = 0;
  std::mt19937_64 random(link.seed);
  std::uniform_int_distribution<std::uint32_t> pause(0,
                                                     static_cast<std::uint32_t>(settings.pin_pause * 1000));
  const auto add_line = [&](workload::Json line) {
    due = workload::milliseconds_at(line, "at_ms");
    const auto found = plans.find(static_cast<std::uint64_t>(line["terminal"]));
    if (found == plans.end()) return;
    TerminalPlan& plan = found->second;
    if (due < plan.power_on() || (due >= asking && !plan.awaits_first_read())) return;
    const bool first = plan.add_read(read_portfolio(line, layout), due);
    if (first && ++first_reads % settings.pin_one_in == settings.pin_one_in / 2) plan.pin_last(pause(random));
  };
  const auto awaits_first_read = [](const auto& entry) { return entry.second.awaits_first_read(); };
  workload::JsonLines lines(workload / "reads.jsonl");
  while (lines.next(add_line) && (due < asking || std::ranges::any_of(plans, awaits_first_read))) {
  }
  return asking;
}

}  // namespace kestrel::lab::recording
