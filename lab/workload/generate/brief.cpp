#include "lab/workload/generate/brief.h"

#include <array>
#include <deque>

#include "lab/workload/generate/activity.h"
#include "lab/workload/generate/table.h"

namespace kestrel::lab::generate {
namespace {

enum BriefField : std::uint8_t { kSymbol, kBriefBid, kBriefAsk, kBriefLast, kSerial, kFirstDetail };
constexpr int kDetailBytes = 26;
constexpr std::array kBriefColumns = {Column{"symbol", "text", 12},
                                      Column{"bid", "decimal", 8, 2},
                                      Column{"ask", "decimal", 8, 2},
                                      Column{"last", "decimal", 8, 2},
                                      Column{"serial", "int"},
                                      Column{"detail_1", "text", kDetailBytes},
                                      Column{"detail_2", "text", kDetailBytes},
                                      Column{"detail_3", "text", kDetailBytes},
                                      Column{"detail_4", "text", kDetailBytes},
                                      Column{"detail_5", "text", kDetailBytes},
                                      Column{"detail_6", "text", kDetailBytes}};
constexpr std::string_view kBriefPriceFields = R"("bid","ask","last")";

constexpr std::string_view kMemoLetters = "etaoinsrhldcumfpgwybvkxjqzETAOINSRHLDCUMFPGWYBVK";
constexpr int kRaggedness = 12;
constexpr std::int64_t kNsInMs = 1'000'000;
constexpr std::int64_t kMemoStartNs = 1'790'000'000'000'000'000;
constexpr std::size_t kTradingDayNs = 8 * 3'600'000'000'000;

/// The running totals of each letter's odds, which fall with its rank.
std::vector<double> memo_letter_totals() {
  std::vector<double> totals;
  double total = 0;
  for (std::size_t rank = 1; rank <= kMemoLetters.size(); ++rank)
    totals.push_back(total += std::pow(static_cast<double>(rank), -1.1));
  return totals;
}

class Brief : public Source {
 public:
  explicit Brief(const Scenario& scenario)
      : is_memo_(scenario.dataset != Dataset::kBrief),
        is_ragged_(scenario.dataset == Dataset::kRaggedMemo),
        bids_(scenario.records()),
        random_(scenario.seed, 0),
        activity_(random_, bids_.size()) {}

  void write_schema(TextFile& out) const override {
    auto columns = kBriefColumns;
    if (is_memo_) columns[kSerial].type = "timestamp";
    write_table_schema(out, columns, fmt::format("[{}]", kBriefPriceFields));
  }

  std::vector<Readable> write_records(TextFile& out) override {
    std::vector<Readable> listed;
    write_header(out, kBriefColumns);
    for (std::size_t record = 0; record < bids_.size(); ++record) {
      bids_[record] = std::llround(random_.log_normal(3000, 0.8));
      Row row = requote(record);
      row[kSerial] = is_memo_ ? fmt::to_string(kMemoStartNs - random_.below(kTradingDayNs))
                              : fmt::to_string(random_.bits() >> 1U);
      fill_details(row);
      listed.push_back({row[kSymbol], activity_.interest(record)});
      write_row(out, row);
    }
    return listed;
  }

  /// The three prices and one detail are 50 bytes.
  std::size_t write_updates(TextFile& out, std::int64_t at_ms, std::size_t wanted) override {
    Batch batch(kBriefColumns);
    for (const std::size_t record : activity_.several_updated(random_, wanted)) {
      Row row = requote(record);
      const std::size_t field = kFirstDetail + random_.below(row.size() - kFirstDetail);
      row[field] = detail();
      if (is_memo_)
        row[kSerial] =
            fmt::to_string(kMemoStartNs + at_ms * kNsInMs + random_.below(kBatchIntervalMs * kNsInMs));
      batch.set(row);
      if (is_ragged_ && random_.chance(0.0005)) list_beside(std::move(row), at_ms, batch);
    }
    batch.write(out, at_ms);
    return wanted;
  }

  [[nodiscard]] ReadFields read_fields() const override { return {.few = kBriefPriceFields}; }

 private:
  /// Moves the record's prices, and gives a row with only those and the key.
  Row requote(std::size_t record) {
    std::int64_t& bid = bids_[record];
    const int step = random_.between(1, 10);
    bid += bid <= step || random_.chance(0.5) ? step : -step;
    const int spread = random_.between(1, 10);
    Row row(kBriefColumns.size());
    row[kSymbol] = fmt::format("SYM{:09}", record);
    row[kBriefBid] = kBriefColumns[kBriefBid].spell(bid);
    row[kBriefAsk] = kBriefColumns[kBriefAsk].spell(bid + spread);
    row[kBriefLast] = kBriefColumns[kBriefLast].spell(bid + random_.between(0, spread));
    return row;
  }

  /// Lists a key next to the row's, and removes the oldest such key once there are enough.
  void list_beside(Row row, std::int64_t at_ms, Batch& batch) {
    row[kSymbol] = listings_.emplace_back(fmt::format("{}-{}", row[kSymbol], at_ms));
    fill_details(row);
    batch.set(row);
    if (listings_.size() <= bids_.size() / 2000) return;
    batch.remove(listings_.front());
    listings_.pop_front();
  }

  void fill_details(Row& row) {
    for (std::size_t field = kFirstDetail; field < row.size(); ++field) row[field] = detail();
  }

  /// Each of `brief`'s letters is one of twenty, so it carries 4.3 bits. Those of a memo carry about as many.
  std::string detail() {
    constexpr std::string_view kLetters = "BCDFGHJKLMNPQRSTVWXZ";
    std::string text(
        is_ragged_ ? random_.between(kDetailBytes - kRaggedness, kDetailBytes + kRaggedness) : kDetailBytes,
        ' ');
    for (char& letter : text)
      letter = is_memo_ ? kMemoLetters[random_.weighted(letter_totals_)]
                        : kLetters[random_.below(kLetters.size())];
    return text;
  }

  bool is_memo_;
  bool is_ragged_;
  std::vector<double> letter_totals_ = memo_letter_totals();
  std::deque<std::string> listings_;
  std::vector<std::int64_t> bids_;
  Random random_;
  Activity activity_;
};

}  // namespace

std::unique_ptr<Source> brief_source(const Scenario& scenario) { return std::make_unique<Brief>(scenario); }

}  // namespace kestrel::lab::generate
