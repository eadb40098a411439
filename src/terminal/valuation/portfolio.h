// Holdings, and how they are read from the files that people keep them in.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "base/csv/text_source.h"
#include "terminal/valuation/amount.h"

namespace kestrel::valuation {

inline constexpr std::size_t kMaxHoldings = 100'000;
inline constexpr std::size_t kMaxHoldingsBytes = std::size_t{32} << 20U;

/// A number in a column that the reader has no use for, and cannot take to be harmless.
struct UnreadFigure {
  std::array<double, 2> sizes{};  ///< It may be read in two ways.
  bool is_whole = false;          ///< It could as well be a count or a code.
  bool may_be_price = false;
  bool may_be_value = false;
  bool is_lot_size = false;
  bool is_named_value = false;  ///< Its header says that it is a value.
  bool is_negative = false;     ///< And the quantity is positive.
};

/// How near to the feed's a line's figures must be, to show that it is the feed's security.
enum class Likeness : std::uint8_t {
  kAssumed,  ///< It is classed as funds of bonds are. It needs no figures, but those that it has must fit.
  kRough,    ///< A word is not understood. A cost will do.
  kClose,    ///< It is described as another security.
  kExact,    ///< And that is seldom listed under such a symbol.
};

/// What a line's name is held against.
enum class Naming : std::uint8_t {
  kUnchecked,    ///< It has none, or has an alias.
  kSymbol,       ///< The feed's name for its symbol.
  kCode,         ///< The symbols are only headed Code, so they may be the owner's own.
  kUnlikeCodes,  ///< And most of them are unlike their names.
};

/// What a file itself says of a line. A match in the feed that contradicts it is not valued.
struct Stated {
  std::string currency;
  std::optional<Amount> multiplier;
  std::optional<double> implied_multiplier;  ///< Its value over its quantity and price.
  std::optional<double> price;
  bool price_may_be_cost = false;  ///< Nothing says that it is the market's.
  std::optional<double> weight;    ///< Among all the lines of the file.
  std::optional<double> cost;
  bool cost_is_by_unit = false;
  std::optional<double> value;
  std::string value_currency;  ///< If the file names one for its values apart from its instruments.
  std::int64_t vests_at = 0;   ///< In nanoseconds since 1970. It is not held before then.
  std::string vesting_column;  ///< For --ignore-columns.
  std::shared_ptr<const std::string> figure_columns;  ///< The price's and the value's, for --ignore-columns.

  // Each of these leaves the line unvalued, unless a figure in its row bears the feed's value out.
  bool is_contract = false;  ///< Or a bond, so a multiplier of 1 cannot be assumed.
  std::string question;
  std::vector<UnreadFigure> unread;
  std::string unread_columns;   ///< For --ignore-columns.
  bool may_be_nominal = false;  ///< A bond's number and face value could be written so.

  // The line may be another security than the feed has under its symbol, unless its figures are the feed's.
  std::string identity_question;
  Likeness likeness = Likeness::kAssumed;
  bool may_be_fund = false;  ///< Only its class says that it is a bond, so the feed's own price is enough.
  bool is_only_classed = false;    ///< As bonds or preferred shares, so a fund under its symbol would be it.
  bool is_corporate_debt = false;  ///< By its class, though its ticker or its name is like a fund's.
  bool may_be_coin = false;        ///< Funds and companies have the tickers of some.
  std::string home_currency;       ///< That it seems to trade in.
  Naming naming = Naming::kUnchecked;

  /// Whether only the feed's name for it, if the feed has names, can tell a fund from an issuer's bond.
  [[nodiscard]] bool needs_name() const { return is_only_classed && !value; }
};

struct Holding {
  enum class Kind : std::uint8_t {
    kInstrument,  ///< `key` is looked up in the feed.
    kCash,        ///< `key` is its currency, or "$" for unnamed dollars. The quantity is its value.
    kUnclear,     ///< It is not valued. `doubt` says why.
  };
  std::uint64_t line = 0;
  std::string symbol;  ///< As the file spells it.
  std::string name;    ///< As the file gives it, if it does.
  Amount quantity;
  bool has_quantity = false;  ///< Only an unclear line can lack one.
  Kind kind = Kind::kInstrument;
  std::string key;
  std::string doubt;
  Stated stated;
};

/// What a file says that its lines come to, where they have no prices or values of their own to check it by.
struct StatedTotal {
  std::uint64_t line = 0;
  double amount = 0;
  std::string currency;  ///< If it names one.
};

/// Each row below the file's header is in one of these lists.
struct Portfolio {
  std::vector<Holding> holdings;
  std::vector<std::uint64_t> skipped_lines;  ///< Certainly not holdings: notes, totals, lots and trades.
  std::vector<StatedTotal> totals;
};

/// From a symbol or a name in a holdings file to a key of the feed, or to "cash:" and a currency.
using Aliases = std::map<std::string, std::string, std::less<>>;

/// Each may be left empty. A column is given by its header or by its number from 1.
struct HoldingsOptions {
  std::string key_column;
  std::string quantity_column;  ///< Several that are joined by "+" are added up.
  std::string decimal_mark;     ///< "." or ",".
  std::string encoding;         ///< As iconv names it. Otherwise UTF-8.
  std::string ignore_columns;   ///< Separated by commas. The file is read as if they were empty.
  std::string only;             ///< COLUMN=VALUE. Rows with another value in that column are skipped.
};

/// These throw an InputError that names the line and the way out.
Portfolio read_holdings(csv::TextSource source, const HoldingsOptions& options = {},
                        const Aliases& aliases = {});
Aliases read_aliases(csv::TextSource source);

}  // namespace kestrel::valuation
