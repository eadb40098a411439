// Holdings, and how they are read from the files that people keep them in.
#pragma once

#include <map>

#include "table/text_source.h"
#include "valuation/amount.h"

namespace kestrel {

inline constexpr std::size_t kMaxHoldings = 100'000;
inline constexpr std::size_t kMaxHoldingsBytes = std::size_t{32} << 20U;

struct Holding {
  enum class Kind : std::uint8_t {
    kInstrument,  ///< `key` is looked up in the feed.
    kCash,        ///< `key` is its currency, and the quantity is its value.
    kUnclear,     ///< It is not valued. `doubt` says why.
  };
  std::uint64_t line = 0;
  std::string symbol;  ///< As the file spells it.
  std::string name;    ///< As the file gives it, if it does.
  Amount quantity;
  Kind kind = Kind::kInstrument;
  std::string key;
  std::string doubt;
  std::string market_currency;  ///< If the file gives one, a match in another currency is another instrument.
};

struct Portfolio {
  std::vector<Holding> holdings;
  std::vector<std::uint64_t> skipped_lines;  ///< Notes and totals below the header.
};

/// From a symbol or a name in a holdings file to a key of the feed, or to "cash:" and a currency.
using Aliases = std::map<std::string, std::string, std::less<>>;

/// Each may be left empty. A column is given by its header or by its number from 1.
struct HoldingsOptions {
  std::string key_column;
  std::string quantity_column;
  std::string decimal_mark;  ///< "." or ",".
  std::string encoding;      ///< As iconv names it. Otherwise UTF-8.
};

/// These throw an InputError that names the line and the way out.
Portfolio read_holdings(TextSource source, const HoldingsOptions& options = {}, const Aliases& aliases = {});
Aliases read_aliases(TextSource source);

}  // namespace kestrel
