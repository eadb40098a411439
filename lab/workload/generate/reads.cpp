#include "lab/workload/generate/reads.h"

#include <deque>
#include <queue>
#include <unordered_set>

#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {
namespace {

constexpr double kFirstReadGapMs = 12'000;  ///< The mean, for each terminal.
constexpr std::int64_t kWatchPeriodMs = 10'000;
constexpr double kWholeWatchShare = 0.25;
constexpr std::size_t kRecordsForEachGuess = 40;
constexpr std::size_t kRecordsForEachHottest = 200;

struct DueRead {
  std::int64_t at_ms;
  int terminal;
  bool watch;

  auto operator<=>(const DueRead&) const = default;
};

struct Guess {
  double weight;
  std::size_t record;

  auto operator<=>(const Guess&) const = default;
};

/// The operator's list, the most popular first.
std::vector<Guess> guess_popularity(const Scenario& scenario, const std::vector<Readable>& records) {
  Random random(scenario.seed, 2);
  std::vector<Guess> guesses;
  guesses.reserve(records.size());
  for (const Readable& record : records)
    guesses.push_back({random.log_normal(record.interest, 0.7), guesses.size()});
  std::ranges::sort(guesses, std::greater());
  guesses.resize(records.size() / kRecordsForEachGuess);
  return guesses;
}

enum class Choice : std::uint8_t { kUniform, kByInterest, kHottest };

struct Portfolio {
  Choice choice = Choice::kByInterest;
  bool whole = false;
  bool dependent = false;
  std::vector<std::size_t> records;
};

class Portfolios {
 public:
  Portfolios(Random& random, const Scenario& scenario, const std::vector<Readable>& records,
             ReadFields fields)
      : random_(random),
        records_(records),
        fields_(fields),
        keys_(scenario.portfolio_keys),
        hottest_(guess_popularity(scenario, records)) {
    for (double total = 0; const Readable& record : records) totals_.push_back(total += record.interest);
    hottest_.resize(std::max(records.size() / kRecordsForEachHottest, keys_ + keys_ / 10));
  }

  Portfolio filled(Portfolio portfolio) {
    std::unordered_set<std::size_t> chosen(portfolio.records.begin(), portfolio.records.end());
    while (portfolio.records.size() < keys_) {
      const std::size_t record = draw(portfolio.choice);
      if (chosen.insert(record).second) portfolio.records.push_back(record);
    }
    return portfolio;
  }

  /// Replaces the tenth of its keys that it has had longest.
  Portfolio changed(Portfolio portfolio) {
    portfolio.records.erase(portfolio.records.begin(),
                            portfolio.records.begin() + std::ssize(portfolio.records) / 10);
    return filled(std::move(portfolio));
  }

  /// The part of a line that says what is read.
  [[nodiscard]] std::string spell(const Portfolio& portfolio) const {
    std::vector<std::string_view> keys;
    for (const std::size_t record : portfolio.records) keys.emplace_back(records_[record].key);
    const std::string link = portfolio.dependent ? fmt::format(R"("{}")", fields_.link) : "";
    const std::string few = fmt::format("[{}{}{}]", fields_.few, portfolio.dependent ? "," : "", link);
    return fmt::format(R"("symbols":["{}"],"fields":{}{}{})", fmt::join(keys, R"(",")"),
                       portfolio.whole ? "null" : few, portfolio.dependent ? R"(,"then_follow":)" : "", link);
  }

 private:
  std::size_t draw(Choice choice) {
    if (choice == Choice::kHottest) return hottest_[random_.below(hottest_.size())].record;
    return choice == Choice::kUniform ? random_.below(records_.size()) : random_.weighted(totals_);
  }

  Random& random_;
  const std::vector<Readable>& records_;
  ReadFields fields_;
  std::size_t keys_;
  std::vector<Guess> hottest_;
  std::vector<double> totals_;
};

}  // namespace

void write_reads(TextFile& out, const Scenario& scenario, std::span<const std::vector<Readable>> audiences,
                 ReadFields fields) {
  Random random(scenario.seed, 1);
  Random watch_random(scenario.seed, 6);
  std::deque<Portfolios> by_audience;
  for (const std::vector<Readable>& records : audiences)
    by_audience.emplace_back(random, scenario, records, fields);
  const auto portfolios_of = [&](std::size_t terminal) -> Portfolios& {
    return by_audience[(2 * terminal + 1) * audiences.size() / 2 / scenario.terminals];
  };
  std::vector<Portfolio> standing;
  std::priority_queue<DueRead, std::vector<DueRead>, std::greater<>> due;
  for (int terminal = 0; terminal < scenario.terminals; ++terminal) {
    const Choice choice =
        watch_random.chance(scenario.hot_watch_share) ? Choice::kHottest : Choice::kByInterest;
    standing.push_back(portfolios_of(terminal).filled({choice, random.chance(kWholeWatchShare)}));
    due.push({static_cast<std::int64_t>(random.below(kWatchPeriodMs)), terminal, true});
    due.push({std::llround(random.exponential(kFirstReadGapMs)), terminal, false});
  }
  while (due.top().at_ms < std::int64_t{scenario.seconds} * 1000) {
    DueRead read = due.top();
    due.pop();
    const Portfolio first_read{random.chance(0.5) ? Choice::kUniform : Choice::kByInterest,
                               random.chance(0.5), random.chance(scenario.dependent_share)};
    Portfolios& portfolios = portfolios_of(read.terminal);
    Portfolio& watchlist = standing[read.terminal];
    if (read.watch && watch_random.chance(scenario.watch_change_share))
      watchlist = portfolios.changed(watchlist);
    out.print("{{\"at_ms\":{},\"terminal\":{},\"watch\":{},{}}}\n", read.at_ms, read.terminal, read.watch,
              portfolios.spell(read.watch ? watchlist : portfolios.filled(first_read)));
    read.at_ms += read.watch ? kWatchPeriodMs : std::llround(random.exponential(kFirstReadGapMs));
    due.push(read);
  }
}

void write_popularity(TextFile& out, const Scenario& scenario, const std::vector<Readable>& records) {
  out.print("symbol,weight\n");
  for (const auto& [weight, record] : guess_popularity(scenario, records))
    out.print("{},{:.2f}\n", records[record].key, weight);
}

}  // namespace kestrel::lab::generate
