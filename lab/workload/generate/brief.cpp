#include "lab/workload/generate/brief.h"

#include <array>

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

class Brief : public Source {
 public:
  explicit Brief(const Scenario& scenario)
      : bids_(scenario.records()), random_(scenario.seed, 0), activity_(random_, bids_.size()) {}

  void write_schema(TextFile& out) const override {
    write_table_schema(out, kBriefColumns, fmt::format("[{}]", kBriefPriceFields));
  }

  std::vector<Readable> write_records(TextFile& out) override {
    std::vector<Readable> listed;
    write_header(out, kBriefColumns);
    for (std::size_t record = 0; record < bids_.size(); ++record) {
      bids_[record] = std::llround(random_.log_normal(3000, 0.8));
      Row row = requote(record);
      row[kSerial] = fmt::to_string(random_.bits() >> 1U);
      for (std::size_t field = kFirstDetail; field < row.size(); ++field) row[field] = detail();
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
      batch.set(row);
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

  /// Each letter is one of twenty, so it carries 4.3 bits.
  std::string detail() {
    constexpr std::string_view kLetters = "BCDFGHJKLMNPQRSTVWXZ";
    std::string text(kDetailBytes, ' ');
    for (char& letter : text) letter = kLetters[random_.below(kLetters.size())];
    return text;
  }

  std::vector<std::int64_t> bids_;
  Random random_;
  Activity activity_;
};

}  // namespace

std::unique_ptr<Source> brief_source(const Scenario& scenario) { return std::make_unique<Brief>(scenario); }

}  // namespace kestrel::lab::generate
