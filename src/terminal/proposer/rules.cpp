#include "terminal/proposer/rules.h"

#include <algorithm>
#include <cmath>

#include "base/csv/line_pattern.h"
#include "base/record/text.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/cells.h"
#include "terminal/valuation/names.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

constexpr std::string_view kMayChange = "it may change what is held";

Guess open_guess(Effect effect, std::string_view why) {
  return {{.effect = effect, .open = true}, std::string(why)};
}

bool is_flag(std::string_view cell) {
  return cell.empty() || cell == "0" || cell == "1" || cell == "2" || cell == "-1";
}

Guess guess_word(const Column& column, const std::string& key, bool has_sides, bool has_longs,
                 bool is_alone) {
  if (key == kBlank || key == kZero || key == "0") return {};
  if (key.starts_with('<'))
    return kWarningWords.in(column.header) ? open_guess(Effect::kCount, kMayChange) : Guess();
  const bool sells = (kSellWords.in(key) || key == "s") != kClosingWords.in(key);
  if (sells && has_sides && !kGainWords.in(column.header))
    return has_longs ? open_guess(Effect::kMinus, "a short or a sale?") : Guess{{Effect::kMinus}};
  if (kSellWords.in(column.header) && shape_of(key) == kDate)
    return open_guess(Effect::kSkip, "was it sold?");
  if (kDetailWords.are(key))
    return open_guess(is_alone ? Effect::kCount : Effect::kSkip, "is it part of another row?");
  const bool is_odd_side = has_sides && !kBuyWords.in(key) && key != "b" && key != "l";
  const bool is_code = key.size() == 1 && key != "-";
  return is_odd_side || is_code ||
                 (key == "-" && has_longs && column.header.size() < 12 && !kGainWords.in(column.header)) ||
                 kWarningWords.in(key) || kWarningWords.in(column.header)
             ? open_guess(Effect::kCount, kMayChange)
             : Guess();
}

Guess guess_cash(const UnruledRow& line, const std::string& text) {
  std::string currency = currency_of_cash(line.row, line.table, line.use);
  const bool is_named = !currency.empty() && (currency != "$" || is_same_currency("$", line.currency));
  if (currency.empty() || currency == "$") currency = line.currency;
  if (currency.empty()) return open_guess(Effect::kUnclear, "cash in which currency?");
  const bool is_sure = is_named && kCashWords.in(text) && !kWarningWords.in(text) && line.use.place.table;
  return {{Effect::kCash, currency, !is_sure}, is_sure ? "" : "is it cash, and in this currency?"};
}

std::optional<Guess> guess_holding(const UnruledRow& line) {
  const auto text = [&] { return csv::line_text(line.row.cells); };
  const std::string& symbol = line.use.identity.value().symbol;
  const bool is_priced = line.use.price && *line.use.price != 1 && *line.use.price != 100;
  if (is_currency(symbol) && !line.use.is_borne_out) return guess_cash(line, text());
  if (line.is_sum && !kCashWords.in(text()) &&
      (!line.is_listed || kTotalWords.in(line.row.cells.front()) || kTotalWords.in(symbol)))
    return open_guess(Effect::kTotal, "it is the sum of the rows above");
  if (!line.is_listed && shape_of(symbol) == kDate)
    return open_guess(Effect::kSkip, "is it part of the row above?");
  if (line.is_listed && line.use.is_borne_out) return {};
  if (kCashWords.in(line.is_listed || line.is_in_known_table ? symbol : text()) &&
      (!is_priced || kCashWords.in(symbol)))
    return guess_cash(line, text());
  if (kTotalWords.in(symbol))
    return open_guess(line.is_listed ? Effect::kCount : Effect::kTotal, "a holding or a total?");
  return {};
}

std::ptrdiff_t digits_in(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return byte >= '0' && byte <= '9'; });
}

}  // namespace

std::map<std::string, Guess> guess_values(const Column& column, const std::vector<std::string_view>& cells,
                                          const std::vector<Amount>& quantities) {
  std::map<std::string, bool> keys;  // And whether a row with it has a positive quantity.
  const bool are_flags = column.values.empty() && std::ranges::all_of(cells, is_flag) &&
                         !kGainWords.in(column.header) && !kQuantityWords.in(column.header) &&
                         std::ranges::any_of(cells, [](auto cell) { return cell > "0" || cell == "-1"; });
  const bool is_risky = kWarningWords.in(column.header);
  bool equal_quantities = column.values.empty() && !kCostWords.in(column.header);
  for (std::size_t row = 0; row < cells.size(); ++row) {
    const std::string shape = shape_of(cells[row]);
    const bool is_literal =
        (are_flags && shape != kBlank) || (is_risky && shape == kDate) || cells[row] == "100%";
    keys[is_literal ? folded(cells[row]) : shape] |= quantities[row].positive();
    equal_quantities = equal_quantities && any_number_in(cells[row]) == quantities[row];
  }
  if (equal_quantities)
    return {{std::string(kSameQuantity), is_risky ? open_guess(Effect::kCount, kMayChange) : Guess()}};
  const auto any_key = [&](const Words& words, std::string_view letters) {
    return std::ranges::any_of(keys, [&](const auto& key) {
      return words.in(key.first) || (key.first.size() == 1 && letters.find(key.first) != std::string::npos);
    });
  };
  const bool has_sides = kSideWords.in(column.header)
                             ? any_key(kSellWords, "s") || any_key(kBuyWords, "")
                             : column.header.empty() && any_key(kSellWords, "s") && any_key(kBuyWords, "bl");
  std::map<std::string, Guess> guesses;
  for (const auto& [key, has_longs] : keys)
    guesses[key] = guess_word(column, key, has_sides, has_longs, keys.size() == 1);
  if (keys.contains("+") && keys.contains("-") && !keys.at("-"))
    guesses["-"] = open_guess(Effect::kMinus, "is it the quantity's sign?");
  if (keys.size() == 1 && keys.contains(std::string(kDate)) && column.values.empty() &&
      std::ranges::count(cells, cells.front()) == std::ssize(cells))
    return {{std::string(kOneDate), guesses.begin()->second}};
  // What is likely to come tomorrow, and is no more telling than what has come.
  const bool is_gain = kGainWords.in(column.header) || column.header.find('%') != std::string::npos;
  const bool has_figures = keys.contains(std::string(kNumber)) || keys.contains(std::string(kNegative));
  if (is_risky || (!has_figures && !(is_gain && keys.contains(std::string(kZero))))) return guesses;
  for (const std::string_view shape : {kNumber, kZero}) guesses.try_emplace(std::string(shape));
  for (const std::string_view shape : {kNegative, kBlank, std::string_view("-")}) {
    if (is_gain) guesses.try_emplace(std::string(shape));
  }
  return guesses;
}

bool has_lost_figure(const Row& row, const Table& table) {
  return std::ranges::any_of(std::array{Role::kQuantity, Role::kValue, Role::kConvertedValue},
                             [&](Role role) { return is_error(row.cell(table.find(role))); });
}

bool heads_shorts(std::string_view title) { return kSellWords.in(title) && words_of(title).size() < 3; }

std::optional<Guess> guess_line(const UnruledRow& line) {
  if (line.use.identity) return guess_holding(line);
  const std::string text = csv::line_text(line.row.cells);
  if (line.is_listed && !kTotalWords.in(line.row.cell(line.table.find(Role::kSymbol))) &&
      !kCashWords.in(text))
    return open_guess(Effect::kUnclear, "it has a symbol and no quantity");
  if (!line.use.line_key.ends_with(kNumber)) {
    if (line.use.value == 0 && line.use.place.table && kTotalWords.in(text)) return Guess{{Effect::kTotal}};
    if (line.use.value.value_or(0) != 0)
      return open_guess(Effect::kUnclear, "it has a value with a unit that is not known");
    if (has_lost_figure(line.row, line.table) && kCashWords.in(text))
      return open_guess(Effect::kUnclear, "its amount is an error");
    if (kTradeWords.are(text)) return open_guess(Effect::kSkipBelow, "are the rows below it held?");
    if (!line.is_above_holdings && (text.size() > kLongestLabel || !kWarningWords.in(text)))
      return Guess{{Effect::kSkip}};
    return open_guess(heads_shorts(text) && line.use.is_title ? Effect::kMinusBelow : Effect::kSkip,
                      "it may change what the rows mean");
  }
  if (kTotalWords.in(text) && (line.use.place.table || (!kGainWords.in(text) && !kCostWords.in(text))))
    return Guess{{Effect::kTotal}};
  if (line.is_sum) return open_guess(Effect::kTotal, "it is the sum of the rows above");
  if (kCashWords.in(text) || is_currency(line.row.cell(line.table.find(Role::kSymbol))))
    return guess_cash(line, text);
  if (!line.use.place.table) return open_guess(Effect::kSkip, "is this amount held or owed?");
  if (words_of(line.use.line_key) == words_of(kNumber) && !line.use.quantity) return Guess{{Effect::kTotal}};
  if (line.use.value && !line.use.quantity && line.row.cells.size() > 2 && line.is_last)
    return open_guess(Effect::kTotal, "it has a value, and is no holding");
  return open_guess(line.use.quantity || line.use.value ? Effect::kUnclear : Effect::kSkip,
                    "it has a figure, and is no holding");
}

std::string currency_of_cash(const Row& row, const Table& table, const RowReading& use) {
  const std::string_view symbol = row.cell(table.find(Role::kSymbol));
  std::string currency =
      is_currency(symbol) ? std::string(symbol) : currency_named_in(csv::line_text(row.cells));
  for (const Role role : {Role::kValue, Role::kConvertedValue}) {
    const std::optional<std::size_t> values = table.find(role);
    const std::string named = values ? currency_named_in(table.columns[*values].header) : "";
    if (currency.empty() || (!use.quantity && is_currency(named))) currency = named;
  }
  return currency;
}

std::string doubt_of_identity(const Holding& holding, const RowReading& use, Market& market) {
  if (kCoinWords.are(holding.key) && !use.is_borne_out)
    return "a coin, or a fund or a company with its ticker?";
  if (is_blank(holding.name) || holding.name == holding.symbol) return {};
  const std::string_view name = market.name(holding.key);
  if (!name.empty() && !are_alike_names(holding.name, name)) return "the feed calls it " + in_quotes(name);
  // A preferred share may cost what the common one does, but a bond seldom costs what a fund does.
  const bool warns = kWarningWords.in(holding.name) && !kWarningWords.in(name) &&
                     !(use.is_borne_out && kBondWords.in(holding.name));
  return warns ? "its name may be that of another security" : "";
}

std::optional<Amount> multiplier_of(const Holding& holding, Market& market) {
  const Quote& quote = market.need(holding.key);
  return quote.multiplier ? quote.multiplier : holding.multiplier;
}

std::string doubt_of_multiplier(const Holding& holding, const Row& row, const RowReading& use,
                                Market& market) {
  const std::optional<Amount> multiplier = multiplier_of(holding, market);
  if (!multiplier)
    return "shares, or a bond or a contract? The feed gives no multiplier: see `kestrel schema --multiplier`";
  const std::ptrdiff_t digits = digits_in(holding.key);
  // A multiplier of 1 under a ticker of letters may be that of the issuer's share.
  if (digits > 0 || multiplier->approximate() != 1 || use.is_borne_out) return {};
  // A few units under a ticker of letters, at its price, are no face value.
  const bool is_like_fund =
      use.is_borne_out && digits == 0 && std::abs(use.quantity.value_or(Amount()).approximate()) < 1000;
  const auto names_contract = [&](const std::string& cell) {
    return cell != holding.name && cell != holding.symbol && cell > "A" &&
           (kContractWords.in(cell) || (!is_like_fund && kBondWords.in(cell)));
  };
  return std::ranges::any_of(row.cells, names_contract)
             ? "a bond or a contract? The feed prices it as a share"
             : "";
}

}  // namespace kestrel::proposer
