#include "lab/workload/generate/wide.h"

#include <array>
#include <set>

#include "lab/workload/generate/activity.h"
#include "lab/workload/generate/table.h"
#include "lab/workload/generate/vocabulary.h"

namespace kestrel::lab::generate {
namespace {

enum WideField : std::uint8_t {
  kCode,
  kBuy,
  kSell,
  kTraded,
  kBuyQuantity,
  kSellQuantity,
  kBuyOrders,
  kSellOrders,
  kOpen,
  kAverage,
  kTradeCount,
  kTurnover,
  kImplied,
  kQuoted,

};
constexpr std::array kWideColumns = {
    Column{"code", "text", 16},         Column{"buy", "decimal", 8, 3},  Column{"sell", "decimal", 8, 3},
    Column{"traded", "decimal", 8, 3},  Column{"buy_quantity", "int"},   Column{"sell_quantity", "int"},
    Column{"buy_orders", "int", 4},     Column{"sell_orders", "int", 4}, Column{"open", "decimal", 8, 3},
    Column{"average", "decimal", 8, 4}, Column{"trades", "int", 4},      Column{"turnover", "decimal", 8, 1},
    Column{"implied", "decimal", 4, 5}, Column{"quoted", "timestamp"},   Column{"title", "text", 56},
    Column{"national_id", "text", 6},   Column{"issuer", "text", 14},    Column{"reference", "text", 16},
    Column{"maturity", "timestamp"}};
constexpr std::string_view kWidePriceFields = R"("buy","sell","traded")";
constexpr std::array kProducts = {"Turbo Long",  "Turbo Short", "Call Warrant",
                                  "Put Warrant", "Discount",    "Bonus"};

constexpr double kWideTradeShare = 0.17;  ///< Of updates.
constexpr double kRepriceShare = 0.58;    ///< The rest change only what is on offer.
constexpr double kSweepShare = 0.3;       ///< Of updates go to a product a little after the one before.
constexpr double kSerialGap = 400;
constexpr std::int64_t kOpeningNs = 1'790'000'000'000'000'000;
constexpr std::int64_t kMillisecondNs = 1'000'000;
constexpr std::int64_t kDayNs = 86'400'000'000'000;
constexpr std::int64_t kTurnoverUnit = 100;  ///< Turnover has two digits fewer than a price.
constexpr std::int64_t kAverageDigits = 10;  ///< The average has one more digit than a price.

/// The numbers that tick, by Field, each in units of its last digit.
using Book = std::array<std::int64_t, kQuoted + 1>;

std::int64_t tick_at(std::int64_t price) { return price < 500'000 ? 1 : 10; }

class Wide : public Source {
 public:
  explicit Wide(const Scenario& scenario)
      : records_(scenario.records()), random_(scenario.seed, 0), activity_(random_, records_) {}

  void write_schema(TextFile& out) const override {
    write_table_schema(out, kWideColumns, fmt::format("[{}]", kWidePriceFields));
  }

  std::vector<Readable> write_records(TextFile& out) override {
    write_header(out, kWideColumns);
    for (std::size_t number = 0; listed_.size() < records_;) {
      number += 1 + random_.below(9);
      write_family(out, fmt::format("{:07}", number));
    }
    return listed_;
  }

  std::size_t write_updates(TextFile& out, std::int64_t at_ms, std::size_t wanted) override {
    std::set<std::size_t> chosen;
    for (std::size_t product = activity_.next_updated(random_); chosen.size() < wanted;) {
      chosen.insert(product);
      product = random_.chance(kSweepShare) ? (product + 1 + random_.below(8)) % records_
                                            : activity_.next_updated(random_);
    }
    Batch batch(kWideColumns);
    for (const std::size_t product : chosen) {
      const Book before = books_[product];
      change(books_[product], at_ms);
      batch.set(changes(product, before));
    }
    batch.write(out, at_ms);
    return wanted;
  }

  [[nodiscard]] ReadFields read_fields() const override {
    return {.few = kWidePriceFields, .link = "reference"};
  }

 private:
  /// An underlying, and then each issuer's products on it.
  void write_family(TextFile& out, const std::string& underlying) {
    const std::string& name = names_.draw(random_);
    const double level = random_.log_normal(60'000, 1);
    write_product(out, underlying, level, {name, national_id(), "", "", ""});
    std::size_t serial = 0;
    for (int series = random_.between(1, 12); series > 0; --series) {
      const std::string& issuer = issuers_.draw(random_);
      const char* product = random_.favourite(kProducts);
      const std::string maturity =
          fmt::to_string((kOpeningNs / kDayNs + 7 * std::int64_t{random_.between(1, 100)}) * kDayNs);
      for (int left = random_.between(1, 16); left > 0 && listed_.size() < records_; --left) {
        serial += 1 + static_cast<std::size_t>(random_.exponential(kSerialGap));
        const std::string title =
            fmt::format("{} {} {} on {}", issuer, product, random_.between(10, 600), name);
        const Row description = {title, national_id(), issuer, underlying, maturity};
        write_product(out, fmt::format("{}.{:06}", underlying, serial), random_.log_normal(level, 1.1),
                      description);
      }
    }
  }

  void write_product(TextFile& out, const std::string& code, double price, const Row& description) {
    listed_.push_back({code, activity_.interest(listed_.size())});
    books_.push_back(opening_book(price));
    Book nothing;
    nothing.fill(-1);
    Row row = changes(books_.size() - 1, nothing);
    row.insert(row.end(), description.begin(), description.end());
    write_row(out, row);
  }

  std::string national_id() {
    constexpr std::string_view kAlphabet = "0123456789ABCDEFGHJKLMNPQRSTUVWXYZ";
    std::string id;
    while (id.size() < 6) id += kAlphabet[random_.below(kAlphabet.size())];
    return id;
  }

  Book opening_book(double price) {
    constexpr std::size_t kOldestQuoteNs = 900'000'000'000;
    Book book{};
    book[kImplied] = std::llround(random_.log_normal(30'000, 0.1));
    const std::int64_t tick = tick_at(std::llround(price));
    book[kBuy] = (1 + std::llround(price) / tick) * tick;
    reprice(book);
    book[kOpen] = (1 + std::llround(random_.log_normal(price, 0.01)) / tick) * tick;
    for (const WideField side : {kBuyQuantity, kSellQuantity}) restock(book, side);
    book[kAverage] = std::llround(random_.log_normal(price, 0.003) * kAverageDigits);
    book[kTradeCount] = std::llround(random_.log_normal(8, 1.3));
    book[kTurnover] = book[kTradeCount] * quantity() * book[kBuy] / kTurnoverUnit;
    trade(book);
    for (int since = random_.between(1, 6); since > 0; --since) reprice(book);
    book[kQuoted] = kOpeningNs - static_cast<std::int64_t>(random_.below(kOldestQuoteNs));
    return book;
  }

  std::int64_t quantity() { return 10 * (1 + std::llround(random_.log_normal(80, 1.1))); }

  /// `side` is the field of its quantity.
  void restock(Book& book, WideField side) {
    book[side] = quantity();
    book[side == kBuyQuantity ? kBuyOrders : kSellOrders] = 1 + std::llround(random_.exponential(2));
  }

  void reprice(Book& book) {
    const std::int64_t tick = tick_at(book[kBuy]);
    const std::int64_t step = tick * (1 + std::llround(random_.exponential(12)));
    const std::int64_t spread = book[kSell] - book[kBuy];
    book[kBuy] += book[kBuy] <= step || random_.chance(0.5) ? step : -step;
    book[kSell] = book[kBuy] + (spread > 0 && random_.chance(0.6) ? spread : tick * random_.between(1, 40));
    book[kImplied] = std::llround(random_.log_normal(static_cast<double>(book[kImplied]), 0.0003));
  }

  void trade(Book& book) {
    const bool bought = random_.chance(0.5);
    book[kTraded] = book[bought ? kSell : kBuy];
    book[kTurnover] += quantity() * book[kTraded] / kTurnoverUnit;
    book[kAverage] += (book[kTraded] * kAverageDigits - book[kAverage]) / ++book[kTradeCount];
  }

  void change(Book& book, std::int64_t at_ms) {
    const double kind = random_.unit();
    if (kind < kWideTradeShare) trade(book);
    if (kind < kWideTradeShare + kRepriceShare) reprice(book);
    const std::size_t sides = random_.below(3);
    if (sides != 0) restock(book, kBuyQuantity);
    if (sides != 1) restock(book, kSellQuantity);
    const auto delay = static_cast<std::int64_t>(random_.below(kBatchIntervalMs * kMillisecondNs));
    book[kQuoted] = kOpeningNs + at_ms * kMillisecondNs - delay;
  }

  [[nodiscard]] Row changes(std::size_t product, const Book& before) const {
    const Book& book = books_[product];
    Row row(book.size());
    row[kCode] = listed_[product].key;
    for (std::size_t field = kBuy; field < book.size(); ++field) {
      if (book[field] != before[field]) row[field] = kWideColumns[field].spell(book[field]);
    }
    return row;
  }

  std::size_t records_;
  Random random_;
  Activity activity_;
  Vocabulary names_{random_, 20'000};
  Vocabulary issuers_{random_, 24};
  std::vector<Readable> listed_;
  std::vector<Book> books_;
};

}  // namespace

std::unique_ptr<Source> wide_source(const Scenario& scenario) { return std::make_unique<Wide>(scenario); }

}  // namespace kestrel::lab::generate
