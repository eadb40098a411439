#include "lab/bench/recording/plan.h"

#include <algorithm>
#include <map>
#include <random>

#include "lab/bench/recording/portfolios.h"

namespace kestrel::lab::recording {
namespace {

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

void add_watchlists(Plans& plans, const std::filesystem::path& workload, const workload::LinkProfile& link) {
  const auto hottest = hottest_keys(workload, link);
  const KeyRouter router(link.channels);
  const workload::Layout layout(workload);
  std::mt19937_64 random(link.seed);
  for (auto& [terminal, plan] : plans) {
    if (!plan.awaits_first_read()) continue;
    const ChannelSet channels = link.heard_by(terminal);
    std::vector<std::string> heard = hottest;
    std::erase_if(heard, [&](const std::string& key) { return !channels.has(router.channel_of(key)); });
    if (heard.empty()) continue;
    plan.add(watchlist_among(heard, layout, random), plan.power_on(), Purpose::kPowerOnWatchlist);
  }
}

}  // namespace

Duration write_plans(const std::filesystem::path& workload, const RunFolder& run,
                     const PlanSettings& settings) {
  const workload::LinkProfile link = workload::read_link_profile(workload);
  const workload::Layout layout(workload);
  const std::optional<workload::ValuationRules> rules = workload::read_valuation_rules(workload, layout);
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
    Portfolio portfolio = read_portfolio(line, layout);
    if (rules && (!portfolio.standing || plan.awaits_first_read()))
      portfolio = valuation_of(std::move(portfolio.keys), *rules, layout);
    const bool first = plan.add_read(std::move(portfolio), due);
    if (first && ++first_reads % settings.pin_one_in == settings.pin_one_in / 2) plan.pin_last(pause(random));
  };
  const auto awaits_first_read = [](const auto& entry) { return entry.second.awaits_first_read(); };
  workload::JsonLines lines(workload / "reads.jsonl");
  while (lines.next(add_line) && (due < asking || std::ranges::any_of(plans, awaits_first_read))) {
  }
  return asking;
}

}  // namespace kestrel::lab::recording
