#include "lab/workload/generate/naming.h"

#include <fmt/format.h>

#include <chrono>

namespace kestrel::lab::generate {
namespace {

constexpr std::array kSyllables = {"a",  "en", "or",  "i",   "ar",  "on",  "el",  "ex",  "is",   "um",
                                   "ra", "ti", "co",  "na",  "ver", "lo",  "gen", "tra", "mi",   "dy",
                                   "so", "ka", "lin", "tor", "bel", "qua", "zen", "fi",  "wood", "ton"};
constexpr std::array kTrades = {"Capital", "Energy",  "Pharma", "Bank",   "Systems", "Mining",
                                "Realty",  "Foods",   "Media",  "Health", "Motors",  "Steel",
                                "Digital", "Telecom", "Marine", "Gold",   "Retail",  "Power",
                                "Labs",    "Global",  "Air",    "Water",  "Rail",    "Paper"};
constexpr std::array kCompanyEndings = {"Inc", "Corp", "Ltd",         "Holdings Inc", "Group plc", "AG",
                                        "SA",  "NV",   "Inc Class A", "Co",           "Trust",     "Ltd ADR"};
constexpr std::array kFundStyles = {"Growth", "Income", "Value",  "Index", "Bond",   "Equity",
                                    "Asia",   "Europe", "Select", "Yield", "Hedged", "Small Cap"};
constexpr std::array kFundEndings = {"Fund", "ETF", "Fund A", "Fund I", "Acc", "Dist", "UCITS"};
constexpr std::array kMonths = {"JAN", "FEB", "MAR", "APR", "MAY", "JUN",
                                "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"};

struct Date {
  explicit Date(int days) {
    const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(days))};
    year = static_cast<int>(date.year()) % 100;
    month = static_cast<unsigned>(date.month());
    day = static_cast<unsigned>(date.day());
  }
  [[nodiscard]] std::string digits() const { return fmt::format("{:02}{:02}{:02}", year, month, day); }
  [[nodiscard]] std::string words() const {
    return fmt::format("{:02}{}{:02}", day, kMonths[month - 1], year);
  }

  int year;
  unsigned month;
  unsigned day;
};

char luhn_digit(std::string_view body) {
  std::string digits;
  for (const char letter : body) digits += std::to_string(letter <= '9' ? letter - '0' : letter - 'A' + 10);
  int sum = 0;
  for (std::size_t at = 0; at < digits.size(); ++at) {
    const int term = (digits[digits.size() - 1 - at] - '0') * (at % 2 == 0 ? 2 : 1);
    sum += term / 10 + term % 10;
  }
  return static_cast<char>('0' + (10 - sum % 10) % 10);
}

/// A one-to-one shuffle of 35-bit numbers.
std::uint64_t scatter(std::uint64_t number) {
  constexpr std::uint64_t kMask = (std::uint64_t{1} << 35U) - 1;
  for (int round = 0; round < 3; ++round) {
    number = (number * 0x5851F42D4C957F2DU + 1) & kMask;
    number ^= number >> 17U;
  }
  return number;
}

}  // namespace

std::string random_ticker(Random& random) {
  std::string ticker(random.favourite(std::array{4, 4, 5, 3, 5}), 'A');
  for (char& letter : ticker) letter = static_cast<char>('A' + random.below(26));
  return ticker;
}

std::string random_stem(Random& random, std::string_view ticker) {
  std::string stem(ticker.substr(0, 1));
  for (int left = random.between(2, 3); left > 0; --left) stem += kSyllables[random.below(kSyllables.size())];
  if (random.chance(0.8)) stem += fmt::format(" {}", random.favourite(kTrades));
  return stem;
}

std::string random_ending(Random& random, Kind kind) {
  if (kind == Kind::kShare) return random.favourite(kCompanyEndings);
  const char* style = random.favourite(kFundStyles);
  return fmt::format("{} {}", style, random.favourite(kFundEndings));
}

std::string key_of(const Family& family, const Instrument& instrument) {
  if (instrument.expiry == 0) return family.ticker;
  const std::string date = Date(instrument.expiry).digits();
  if (instrument.kind == Kind::kBond)
    return fmt::format("{}.B{}-{}", family.ticker, date, instrument.strike / 10);
  if (instrument.kind == Kind::kFuture) return fmt::format("{}.F{}", family.ticker, date.substr(0, 4));
  const char side = instrument.kind == Kind::kCall ? 'C' : 'P';
  return fmt::format("{}{}{}{:08}", family.ticker, date, side, instrument.strike / 10);
}

std::string name_of(const Family& family, const Instrument& instrument) {
  if (instrument.expiry == 0) return fmt::format("{} {}", family.stem, family.ending);
  const std::string date = Date(instrument.expiry).words();
  const double strike = static_cast<double>(instrument.strike) / kUnit;
  if (instrument.kind == Kind::kBond) return fmt::format("{} {}% {}", family.stem, strike, date);
  if (instrument.kind == Kind::kFuture) return fmt::format("{} Future {}", family.stem, date.substr(2));
  return fmt::format("{} {} {} {}", family.stem, date, strike,
                     instrument.kind == Kind::kCall ? "Call" : "Put");
}

std::string isin_of(const Family& family, const Instrument& instrument, std::size_t serial) {
  constexpr std::string_view kAlphabet = "0123456789BCDFGHJKLMNPQRSTUVWXYZ";
  std::string isin = fmt::format("{}0{}", kVenues[family.venue].country, instrument.is_option() ? 'P' : '0');
  for (std::uint64_t code = scatter(serial); isin.size() < 11; code /= 32) isin += kAlphabet[code % 32];
  return isin + luhn_digit(isin);
}

}  // namespace kestrel::lab::generate
