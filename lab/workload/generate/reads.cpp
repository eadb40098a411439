#include "lab/workload/generate/reads.h"

#include <queue>
#include <unordered_set>

#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {
namespace {

constexpr std::size_t kPortfolioKeys = 500;
constexpr double kFirstReadGapMs = 12'000;  ///< The mean, for each terminal.
constexpr std::int64_t kWatchPeriodMs = 10'000;
constexpr double kWholeWatchShare = 0.25;
constexpr std::size_t kRecordsForEachGuess = 40;

struct DueRead {
  std::int64_t at_ms;
  int terminal;
  bool watch;

  auto operator<=>(const DueRead&) const = default;
};

/// Spells the part of a line that says what is read.
class Portfolios {
 public:
  Portfolios(Random& random, const std::vector<Readable>& records, std::string price_fields)
      : random_(random), records_(records), price_fields_(std::move(price_fields)) {
    for (double total = 0; const Readable& record : records) totals_.push_back(total += record.interest);
  }

  std::string draw(bool uniform, bool whole, bool dependent) {
    const std::string fields = fmt::format("[{}{}]", price_fields_, dependent ? R"(,"underlying")" : "");
    return fmt::format(R"("symbols":["{}"],"fields":{}{})", fmt::join(draw_keys(uniform), R"(",")"),
                       whole ? "null" : fields, dependent ? R"(,"then_follow":"underlying")" : "");
  }

 private:
  std::vector<std::string_view> draw_keys(bool uniform) {
    std::unordered_set<std::size_t> chosen;
    std::vector<std::string_view> keys;
    while (keys.size() < kPortfolioKeys) {
      const std::size_t record = uniform ? random_.below(records_.size()) : random_.weighted(totals_);
      if (chosen.insert(record).second) keys.emplace_back(records_[record].key);
    }
    return keys;
  }

  Random& random_;
  const std::vector<Readable>& records_;
  std::string price_fields_;
  std::vector<double> totals_;
};

}  // namespace

void write_reads(TextFile& out, const Scenario& scenario, const std::vector<Readable>& records,
                 const std::string& price_fields) {
  Random random(scenario.seed, 1);
  Portfolios portfolios(random, records, price_fields);
  std::vector<std::string> standing;
  std::priority_queue<DueRead, std::vector<DueRead>, std::greater<>> due;
  for (int terminal = 0; terminal < scenario.terminals; ++terminal) {
    standing.push_back(portfolios.draw(false, random.chance(kWholeWatchShare), false));
    due.push({static_cast<std::int64_t>(random.below(kWatchPeriodMs)), terminal, true});
    due.push({std::llround(random.exponential(kFirstReadGapMs)), terminal, false});
  }
  while (due.top().at_ms < std::int64_t{scenario.seconds} * 1000) {
    DueRead read = due.top();
    due.pop();
    const bool uniform = random.chance(0.5);
    const bool whole = random.chance(0.5);
    const bool dependent = random.chance(scenario.dependent_share);
    out.print("{{\"at_ms\":{},\"terminal\":{},\"watch\":{},{}}}\n", read.at_ms, read.terminal, read.watch,
              read.watch ? standing[read.terminal] : portfolios.draw(uniform, whole, dependent));
    read.at_ms += read.watch ? kWatchPeriodMs : std::llround(random.exponential(kFirstReadGapMs));
    due.push(read);
  }
}

void write_popularity(TextFile& out, const Scenario& scenario, const std::vector<Readable>& records) {
  Random random(scenario.seed, 2);
  std::vector<std::pair<double, std::string_view>> guesses;
  guesses.reserve(records.size());
  for (const Readable& record : records)
    guesses.emplace_back(random.log_normal(record.interest, 0.7), record.key);
  std::ranges::sort(guesses, std::greater());
  guesses.resize(records.size() / kRecordsForEachGuess);
  out.print("symbol,weight\n");
  for (const auto& [weight, key] : guesses) out.print("{},{:.2f}\n", key, weight);
}

}  // namespace kestrel::lab::generate
