// The synthetic market's issuers and instruments.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace kestrel::lab::generate {

inline constexpr std::int64_t kNanosecondsPerDay = 86'400'000'000'000;
inline constexpr int kToday = 20'822;  ///< Monday 4 January 2027, in days since 1970.
inline constexpr std::int64_t kSessionOpen = kToday * kNanosecondsPerDay + 52'200'000'000'000;
inline constexpr std::int64_t kRunStart = kSessionOpen + 14'400'000'000'000;  ///< Four hours later.
inline constexpr std::int64_t kUnit = 10'000;                                 ///< Prices have four decimals.

struct Venue {
  std::string_view code;
  std::string_view country;
  std::string_view currency;
  double latency_ns;
  double messages_per_s;  ///< How fast its sequence number rises.
};

inline constexpr std::array<Venue, 10> kVenues = {{{"XNAS", "US", "USD", 90e3, 31'000},
                                                   {"XNYS", "US", "USD", 140e3, 24'000},
                                                   {"ARCX", "US", "USD", 150e3, 12'000},
                                                   {"XETR", "DE", "EUR", 41e6, 7'000},
                                                   {"XLON", "GB", "GBP", 33e6, 6'000},
                                                   {"XPAR", "FR", "EUR", 37e6, 5'000},
                                                   {"XTSE", "CA", "CAD", 5e6, 4'000},
                                                   {"XSWX", "CH", "CHF", 43e6, 2'000},
                                                   {"XAMS", "NL", "EUR", 36e6, 3'000},
                                                   {"BVMF", "BR", "BRL", 55e6, 2'500}}};

enum class Kind : std::uint8_t { kShare, kFund, kBond, kFuture, kCall, kPut };

/// What shares one ticker: a company's share, bonds and options, a fund, or a commodity's futures.
struct Family {
  std::string ticker;
  std::string stem;    ///< The start of every member's name.
  std::string ending;  ///< The rest of the first member's name.
  std::size_t venue = 0;
  double spot = 0;
  double volatility = 0;
  double activity = 1;
  bool penny_ticks = false;
  std::size_t begin = 0;  ///< Its instruments, the first of which underlies the others.
  std::size_t end = 0;
};

/// The fields that change during a run. Negative means no value.
enum Live : std::uint8_t {
  kBid,
  kAsk,
  kLast,
  kHigh,
  kLow,
  kBidSize,
  kAskSize,
  kLastSize,
  kVolume,
  kSequence,
  kExchangeTime,
  kReceiveTime,
  kLiveFields
};
using LiveValues = std::array<std::int64_t, kLiveFields>;

struct Instrument {
  std::uint32_t family = 0;
  Kind kind = Kind::kShare;
  bool listed = true;
  bool halted = false;
  int expiry = 0;           ///< Days since 1970, or 0.
  std::int64_t strike = 0;  ///< Or a bond's coupon.
  std::int64_t previous_close = 0;
  std::int64_t open_interest = -1;
  double activity = 1;  ///< Relative to its family.
  LiveValues live{};

  [[nodiscard]] bool is_option() const { return kind == Kind::kCall || kind == Kind::kPut; }
};

}  // namespace kestrel::lab::generate
