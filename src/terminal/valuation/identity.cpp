#include "terminal/valuation/identity.h"

#include <algorithm>
#include <cmath>
#include <regex>

#include "base/record/limits.h"
#include "terminal/valuation/description.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Kind = valuation::Holding::Kind;

void settle(valuation::Holding& holding, Kind kind, std::string_view detail) {
  holding.kind = kind;
  (kind == Kind::kUnclear ? holding.doubt : holding.key) = detail;
}

void settle_as_cash(valuation::Holding& holding, std::string_view currency) {
  if (currency.empty()) {
    settle(holding, Kind::kUnclear, "cash in no stated currency: give an alias such as cash:USD");
  } else {
    settle(holding, Kind::kCash, currency);
  }
}

/// A Type column whose Cash is an asset also has other assets in it. One of Cash and Margin is about
/// accounts.
bool types_are_assets(const Table& table) {
  const auto any_type = [&](Choices words) {
    return std::ranges::any_of(
        table.rows, [&](const csv::StoredRow& row) { return mentions(row.cell(table.layout.type), words); });
  };
  return !any_type({"margin", "ira", "isa"}) &&
         any_type({"equity", "equities", "stock", "stocks", "share", "shares", "etf", "fund", "bond",
                   "option", "future", "call", "put", "aktie", "aktien"});
}

bool is_named_cash(const valuation::Holding& holding) {
  return holding.symbol.size() == 3 && looks_like_ticker(holding.symbol) &&
         squeezed(holding.name) == squeezed(holding.symbol) + "cash";
}

/// Money that could be spent or borrowed, or that was once there, is not money held.
bool is_allowance(std::string_view label) {
  return mentions(
      label, {"available", "settled", "power", "withdraw", "withdrawal", "withdrawable", "dividend", "flow",
              "opening", "beginning", "starting", "previous", "prior", "minimum", "required", "target"});
}

/// Under a header that says so, or beside a bare number with nothing to show that it is a share's.
bool may_be_nominal(const Entry& entry) {
  const ColumnMap& layout = *entry.layout;
  const std::string_view heading = layout.heading(layout.quantity);
  const bool is_bare = entry.holding.name.empty() && entry.cell(layout.asset_class).empty() &&
                       entry.cell(layout.type).empty() &&
                       !mentions(layout.header.cell(layout.quantity), {"shares", "units", "anzahl"}) &&
                       heading != "stück";
  const std::string& symbol = entry.holding.symbol;
  // These have a CUSIP within, which tells.
  const bool is_american = symbol.starts_with("US") || symbol.starts_with("CA");
  const bool is_classed =
      !entry.cell(layout.asset_class).empty() && labels_plain_holding(entry.cell(layout.asset_class));
  const bool heads_nominal =
      heading.starts_with("nominal") || mentions(layout.header.cell(layout.quantity), {"par"});
  return entry.may_be_face_value() && !is_classed &&
         (heads_nominal || (is_bare && is_security_number(symbol) && !is_american));
}

/// What the exchange, an American ISIN or the price's sign suggests. A bare "$" is any dollar or peso.
std::string_view trading_currency(const Entry& entry) {
  const ColumnMap& layout = *entry.layout;
  if (!entry.cell(layout.exchange).empty()) return home_currency(entry.cell(layout.exchange));
  const auto isin =
      static_cast<std::size_t>(std::ranges::find(layout.headings, "isin") - layout.headings.begin());
  if (isin < layout.headings.size() && isin != layout.key && entry.cell(isin).starts_with("US")) return "USD";
  return currency_in(entry.cell(layout.price)) == "$" ? "$" : "";
}

/// Nothing in the amount's own sign need say that it is owed.
bool may_be_owed(const Entry& entry) {
  const ColumnMap& layout = *entry.layout;
  for (std::size_t column = 0; column < entry.row->cells.size(); ++column) {
    const std::string_view cell = entry.cell(column);
    if (layout.meaning(column) == Meaning::kHolder && words_of(cell).size() > 1) continue;
    if (mentions(cell, {"debit", "loan", "owed", "borrowed", "overdraft", "overdrawn", "payable", "liability",
                        "liabilities", "soll", "kredit", "débit", "découvert"}) ||
        ((column == layout.side || !layout.understands(column)) &&
         is_one_of(squeezed(cell), {"s", "d", "db", "dr"})))
      return true;
  }
  return false;
}

/// Whether it ends as an option's does, with a date, a strike, and a put or a call.
bool spells_option(const std::string& text) {
  static const std::regex ending(R"((\d{6}[CP]\d[\d.]*|\d.* \$?[\d.]+ ?[CP]|\d{3}[CP]E)$)");
  return text.size() <= kMaxKeyBytes && has_digit(text) && std::regex_search(text, ending);
}

bool states_term(std::string_view cell) { return !is_zero(cell) && !is_zero_amount(cell); }

/// The terms of an option, a future or a bond whose symbol is only that of the share beneath it.
std::string contract_terms(const Entry& entry, std::string_view section) {
  const ColumnMap& layout = *entry.layout;
  const std::string& symbol = entry.holding.symbol;
  const bool numbered = is_security_number(symbol) && !spells_option(symbol);
  // A listing such as 7203.T or 0700.HK has digits too.
  const bool is_listing = is_number(symbol.substr(0, symbol.find('.')));
  if (has_digit(symbol) && !is_listing && !numbered) return {};
  std::string terms;
  for (const std::size_t column : layout.contract) {
    // A bond has a number of its own.
    if (numbered && layout.heading(column).starts_with("maturity")) continue;
    if (states_term(entry.cell(column))) terms.append(" ").append(entry.cell(column));
  }
  const std::string& name = entry.holding.name;
  if (!has_digit(symbol) && has_digit(name) && (mentions(name, {"call", "put"}) || spells_option(name)) &&
      !mentions(name, {"etf", "fund", "covered", "write", "income"}))
    terms.append(" ").append(name);
  for (const std::string_view kind :
       {entry.cell(layout.asset_class), entry.cell(layout.type), entry.cell(layout.side),
        labels_section(section) && !mentions(section, {"stocks", "shares", "equities"}) ? section : ""}) {
    if (has_digit(symbol) ? mentions(kind, {"call", "put"}) : labels_contract(kind))
      terms.append(" ").append(kind);
  }
  if (!has_digit(symbol) && symbol != "PRN" && std::ranges::count(entry.row->cells, "PRN") > 0)
    terms.append(" PRN");
  return terms;
}

bool is_contract(const Entry& entry, std::string_view section) {
  const ColumnMap& layout = *entry.layout;
  const std::string& symbol = entry.holding.symbol;
  // A fund of bonds may be classed as they are, and has a ticker.
  const auto says_so = [&](std::string_view kind) {
    return labels_contract(kind) || (has_digit(symbol) && labels_debt(kind));
  };
  const std::string& name = entry.holding.name;
  const bool counts_contracts = std::ranges::any_of(entry.row->cells, [](const std::string& cell) {
    return (cell.ends_with("ontracts") || cell.ends_with("ontract")) && words_of(cell).size() <= 2;
  });
  return counts_contracts || is_number_of_debt(symbol) || (has_digit(name) && labels_contract(name)) ||
         says_so(entry.cell(layout.asset_class)) || says_so(entry.cell(layout.type)) ||
         (has_digit(symbol) && labels_section(section) && !mentions(section, {"and"}) && says_so(section)) ||
         // India's options, which end with CE or PE, are held in units and not in contracts.
         (symbol.size() > 8 && spells_option(symbol) && !symbol.ends_with('E')) ||
         (symbol != "PRN" && std::ranges::count(entry.row->cells, "PRN") > 0) ||
         std::ranges::any_of(layout.contract,
                             [&](std::size_t column) { return states_term(entry.cell(column)); });
}

/// A coin's own fund is listed under its ticker, at a small part of its price.
bool may_be_coin(const Entry& entry) {
  const std::string& symbol = entry.holding.symbol;
  if (!is_one_of(symbol, {"BTC", "ETH", "XRP", "SOL", "LTC", "BCH", "LINK"})) return false;
  const std::string row = text_of(*entry.row);
  return !mentions(row, {"etf", "etp", "fund", "trust", "stock", "equity"}) &&
         (mentions(row, {"crypto", "cryptocurrency", "bitcoin", "ethereum", "litecoin", "solana"}) ||
          (is_one_of(symbol, {"BTC", "ETH"}) && std::fmod(entry.quantity->approximate(), 1) != 0));
}

/// As "USD Forward" and "Swap with Beta Bank" do. Any other word may say what cash is for, and cash can be at
/// call.
bool names_only_contract(std::string_view name) {
  const std::vector<std::string> words = words_of(name);
  // "Futures with" names the account that holds the cash.
  const auto party = std::ranges::find(words, "with");
  const bool has_party = party != words.begin() && party != words.end() && labels_contract(party[-1]) &&
                         !party[-1].ends_with('s');
  return words.size() > 1 && labels_contract(name) && !mentions(name, {"call"}) &&
         std::all_of(words.begin(), has_party ? party : words.end(), [](const std::string& word) {
           return labels_contract(word) || has_digit(word) || is_common_currency(currency_code(word)) ||
                  is_one_of(word, {"fx", "currency", "contract"});
         });
}

}  // namespace

Identifier::Identifier(const Table& table, const Figures& figures)
    : figures_(figures), asset_class_(table.layout.asset_class) {
  if (!asset_class_ && table.layout.type && types_are_assets(table)) asset_class_ = table.layout.type;
}

void Identifier::identify(Entry& entry, std::string_view section) const {
  valuation::Holding& holding = entry.holding;
  const std::string_view symbol = holding.symbol;
  if (!entry.quantity || (entry.quantity->sign() == 0 && entry.value && entry.value->sign() != 0)) {
    identify_without_quantity(entry);
  } else if (names_only_contract(holding.name) && counts_money(entry)) {
    settle(holding, Kind::kUnclear, "cash or a contract? Give an alias");
  } else if (counts_money(entry)) {
    std::string currency = is_named_cash(holding) || is_common_currency(symbol) ? holding.symbol : "";
    for (const std::string& next :
         {holding.stated.currency, currency_in(holding.symbol + " " + holding.name), entry.value_currency}) {
      if (currency.empty()) currency = next;
    }
    settle_as_cash(holding, currency);
  } else if ((entry.cell(asset_class_).empty() || !labels_plain_holding(entry.cell(asset_class_))) &&
             (is_common_currency(symbol) || squeezed(symbol) == "cash")) {
    settle(holding, Kind::kUnclear, "cash or a ticker? Give an alias");
  } else if (symbol.empty()) {
    entry.doubt("no symbol");
    entry.takes_alias = true;
  } else if (symbol.size() > kMaxKeyBytes) {
    settle(holding, Kind::kUnclear, "the symbol is too long");
  } else if (const std::string terms = contract_terms(entry, section); !terms.empty()) {
    if (holding.name.empty()) holding.name = holding.symbol + terms;
    settle(holding, Kind::kUnclear,
           "the symbol may be only this contract's underlying: give an alias by name");
    entry.takes_alias_by_symbol = false;
  } else {
    settle(holding, Kind::kInstrument, symbol);
    holding.stated.is_contract = is_contract(entry, section);
    holding.stated.may_be_nominal = may_be_nominal(entry);
    holding.stated.may_be_coin = may_be_coin(entry);
    holding.stated.home_currency = trading_currency(entry);
    question_section(entry, section);
  }
  if (holding.kind == Kind::kCash && entry.quantity->positive() && may_be_owed(entry))
    entry.doubt("this cash may be owed. Write it with a minus, or reword the row");
}

void Identifier::identify_without_quantity(Entry& entry) const {
  valuation::Holding& holding = entry.holding;
  const std::string label = holding.symbol + " " + holding.name + " " + std::string(entry.cell(asset_class_));
  const std::optional<valuation::Amount> price = figures_.money(entry.cell(entry.layout->price));
  const bool at_par = !price || price->sign() == 0 || price->approximate() == 1;
  if (!at_par || !is_money(entry.cell(entry.layout->value)) || !labels_cash(label) || is_allowance(label)) {
    entry.doubt("no quantity");
    return;
  }
  entry.quantity = entry.value ? *entry.value : figures_.exact(*entry.row, *entry.layout->value, "amount");
  // In a file with converted values, the label's currency need not be the amount's.
  const bool by_label = entry.value_currency.empty() && holding.stated.currency.empty();
  const std::string named = by_label || entry.value_currency == "$" ? currency_in(label) : "";
  settle_as_cash(holding,
                 by_label || (named.ends_with('D') && !named.empty()) ? named : entry.value_currency);
}

bool Identifier::counts_money(const Entry& entry) const {
  const valuation::Holding& holding = entry.holding;
  if (is_named_cash(holding)) return true;
  const std::optional<valuation::Amount> price = figures_.money(entry.cell(entry.layout->price));
  const bool at_par = price && price->approximate() == 1;
  const auto is_cash_class = [&](Column column) {
    return is_one_of(squeezed(entry.cell(column)),
                     {"cash", "cashcollateralandmargins", "geldmarkt", "bargeld", "currency"});
  };
  const bool names_money = is_common_currency(holding.symbol) || squeezed(holding.symbol) == "cash";
  if (is_cash_class(asset_class_)) {
    // A fund of bills may be classed as cash, and still has a price for each share.
    const bool per_share = holding.stated.implied_multiplier
                               ? std::abs(*holding.stated.implied_multiplier - 1) < 0.1
                               : price && price->approximate() != 100;
    return names_money || at_par || !per_share;
  }
  const std::string_view kind = entry.cell(asset_class_ ? asset_class_ : entry.layout->type);
  if ((price && !at_par) || labels_contract(kind)) return false;
  // A currency's code under another class, or beside a pair's name, may be one leg of a forward.
  if (names_money && ((!labels_cash(kind) && !labels_plain_holding(kind)) || holding.name.find('/') == 3))
    return false;
  if (names_money)
    return at_par || (is_cash_class(entry.layout->type) && holding.name.empty()) ||
           (labels_cash(holding.name) && words_of(holding.name).size() <= 2);
  const std::string label = holding.symbol + " " + holding.name;
  // A fund has a ticker, which brokers star when the fund holds an account's spare cash.
  const bool is_sweep = at_par && holding.symbol.ends_with('*');
  return labels_cash(label) && !is_allowance(label) &&
         (is_sweep || (!looks_like_ticker(holding.symbol) && (at_par || words_of(label).size() <= 2)));
}

}  // namespace kestrel::holdings_file
