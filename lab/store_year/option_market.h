// A market in which options list and expire every day, and companies come and go.
#pragma once

#include <random>

#include "record/batch.h"
#include "record/schema.h"

namespace kestrel::lab::store_year {

Schema option_schema();

class OptionMarket {
 public:
  OptionMarket(std::size_t records, std::uint64_t seed);

  /// The first call lists the whole market. Each later one gives a day's listings and delistings.
  std::vector<Command> next_day();

 private:
  struct Series {
    int expiry = 0;
    std::vector<std::int64_t> strikes;
  };
  struct Company {
    std::string ticker;
    std::string name;
    std::int64_t price = 0;
    int days_between_expiries = 0;
    std::vector<Series> series;
  };

  std::int64_t below(std::int64_t bound) { return static_cast<std::int64_t>(random_() % bound); }
  std::string letters(std::int64_t count);
  Company found_company(std::size_t number);
  void trade(Company& company);
  void list(const Company& company, Series& series, std::int64_t strike);
  void expire(Company& company);

  std::mt19937_64 random_;
  int day_ = 0;
  std::vector<Company> companies_;
  std::vector<Command> commands_;
};

}  // namespace kestrel::lab::store_year
