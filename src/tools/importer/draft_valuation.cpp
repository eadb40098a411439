#include "tools/importer/draft_valuation.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/csv/column_name.h"
#include "base/record/text.h"

namespace kestrel::importer {
namespace {

using Json = nlohmann::ordered_json;
using Names = std::vector<std::string>;

// Each pattern is for a name in lower case, without spaces or decoration. The best come first.
constexpr std::array kPrices = {
    "(px)?last(sale|trade|traded)?(price?|px)?|ltp|(current|market|latest)price|letzter(kurs)?",
    "price|px|kurs|preis|prix|cours|precio|prezzo|koers", "(px)?(close|closing|cls)(price?|px)?|schlusskurs",
    "(px)?(mark|mid|mean)(price?|px)?|nav", "(px)?(settle|settlement|sttlm)(price?|px)?"};
/// Only for a file with none of the above.
constexpr std::array kLesserPrices = {
    "(px|best)?bid(price?|px)?|geld(kurs)?",
    "adj(usted)?close|prev(ious)?close|(unit|share|clean)price|price[a-z]{3}"};
/// Not "Market Currency": funds list that beside prices in their own.
constexpr std::array kCurrencies = {"(price|quote|trading)(currency|ccy|curr?)",
                                    "currency(code)?|ccy|curr?|crncy|währung|devise"};
constexpr std::array kMultipliers = {"(contract|price)?(multiplier|mult)|pointvalue",
                                     "contractsize|kontraktgröße"};
constexpr std::array kNames = {"(security|instrument|company|long|full)?name|bezeichnung",
                               "(security)?description|company|security"};
constexpr std::array kSignsOfContracts = {
    "(strike|strk)(price?)?|(newbrd)?lot(size|qty)|(option)?expir(y|ation)(date)?"};

bool is_number(const Field& field) {
  return field.type == FieldType::kInt || field.type == FieldType::kDecimal;
}
bool is_text(const Field& field) { return field.type == FieldType::kText; }
bool is_any(const Field& /*field*/) { return true; }

/// For each pattern, the field that fits it, unless several do.
Names named_like(std::span<const Field> fields, std::span<const char* const> patterns,
                 bool (*has_type)(const Field&)) {
  Names found;
  for (const char* pattern : patterns) {
    const std::regex expression(pattern);
    const auto fits = [&](const Field& field) {
      std::string name = csv::bare_name(field.name);
      std::erase(name, ' ');
      return has_type(field) && std::regex_match(name, expression);
    };
    if (std::ranges::count_if(fields, fits) == 1) found.push_back(std::ranges::find_if(fields, fits)->name);
  }
  return found;
}

bool names_pence(const std::string& text) {
  static const std::regex pence(R"(GBp|GBX|\b[Pp]ence\b)");
  return std::regex_search(text, pence);
}

constexpr std::string_view kCurrencyWords =
    "AED|ARS|AUD|BRL|CAD|CHF|CLP|CNH|CNY|COP|CZK|DKK|EGP|EUR|GBP|GBX|HKD|HUF|IDR|ILA|ILS|INR|ISK|JPY|KRW|"
    "KWD|MXN|MYR|NGN|NOK|NZD|PEN|PHP|PKR|PLN|QAR|RMB|RON|RUB|SAR|SEK|SGD|THB|TRY|TWD|USD|VND|ZAC|ZAR|pence";

/// As in "Price (CAD, USD)", "Price (pence or USD)" and "Price (GBp unless stated)", but not "Price (EOD,
/// USD)".
bool allows_several_currencies(const std::string& name) {
  static const std::regex several(
      fmt::format(
          R"(\b(unless|except|otherwise|local|native|default|mostly|({0}) (or|and)|(or|and) (in )?({0})|({0})\W+({0}))\b)",
          kCurrencyWords),
      std::regex::icase);
  return std::regex_search(std::string(csv::symbol_in(name)), several);
}

/// As in "Price (local close, USD)", but not "Price (in USD)" or "Price (USD or CAD)". The words may say
/// that every price is in that currency, or that only some are.
bool names_currency_among_words(const std::string& name) {
  static const std::regex currency(fmt::format(R"(\b({})\b)", kCurrencyWords), std::regex::icase);
  static const std::regex plain(fmt::format(R"((in )?({0})(( ?[,/] ?| or | and )({0}))*)", kCurrencyWords),
                                std::regex::icase);
  const std::string remark(csv::symbol_in(name));
  return std::regex_search(remark, currency) && !std::regex_match(remark, plain);
}

/// USD for "Price (USD)" and "price_usd". A dollar's sign does not say which dollar.
std::string currency_in(const std::string& name) {
  static const std::regex code(
      R"((?:[(\[ _]|price)(USD|EUR|GBP|JPY|CHF|CAD|AUD|INR|CNY|HKD|KRW|SEK|NOK|DKK|SGD)(?:[)\]]|$))",
      std::regex::icase);
  if (allows_several_currencies(name)) return "";
  if (names_pence(name)) return "GBX";
  std::smatch match;
  if (!std::regex_search(name, match, code) || csv::is_scaled_unit(match.str(1))) return "";
  std::string currency = match.str(1);
  std::ranges::transform(currency, currency.begin(),
                         [](unsigned char letter) { return std::toupper(letter); });
  return currency;
}

Names price_fields(std::span<const Field> fields) {
  Names prices = named_like(fields, kPrices, is_number);
  if (prices.empty()) prices = named_like(fields, kLesserPrices, is_number);
  if (prices.empty()) return prices;
  const std::string currency = currency_in(prices.front());
  std::erase_if(prices, [&](const std::string& name) { return currency_in(name) != currency; });
  return prices;
}

}  // namespace

std::string draft_valuation(const std::vector<Field>& fields, const Names& units, Names& notes) {
  const Names prices = price_fields(fields);
  if (prices.empty()) {
    notes.emplace_back(
        R"(No one column of numbers is named like a price. To value portfolios, add "valuation": {"price": ["FIELD"]})");
    return {};
  }
  Json rules = {{"price", prices}, {"no_value", Json::array({"0"})}};
  const auto propose = [&](const char* rule, const Names& found) {
    if (!found.empty()) rules[rule] = found.front();
  };
  const Names currencies = named_like(fields, kCurrencies, is_text);
  if (const std::string currency = currency_in(prices.front()); !currency.empty()) {
    rules["default_currency"] = currency;
  } else {
    propose("currency", currencies);
  }
  const bool may_be_in_pence = !rules.contains("default_currency") && names_pence(prices.front());
  if (may_be_in_pence || (rules.contains("currency") && std::ranges::any_of(units, names_pence))) {
    notes.emplace_back(
        R"(The file speaks of pence, and its currencies may say pounds. To value portfolios, add "valuation" )"
        R"(with a "price", and a "currency" or a "default_currency" such as GBX)");
    return {};
  }
  if (const auto unclear = std::ranges::find_if(prices, names_currency_among_words);
      unclear != prices.end() && !currencies.empty()) {
    notes.push_back(
        fmt::format(R"({} may be in the currency that it names, or in those of {}. To value portfolios, add )"
                    R"("valuation" with a "price", and a "currency" or a "default_currency")",
                    in_quotes(*unclear), in_quotes(currencies.front())));
    return {};
  }
  propose("multiplier", named_like(fields, kMultipliers, is_number));
  propose("name", named_like(fields, kNames, is_text));
  notes.push_back("Proposed these rules for valuing portfolios, from the columns' names: " + rules.dump());
  const auto is_of_contract = [](const Field& field) {
    return !named_like({&field, 1}, kSignsOfContracts, is_any).empty();
  };
  if (const auto sign = std::ranges::find_if(fields, is_of_contract);
      sign != fields.end() && !rules.contains("multiplier")) {
    notes.push_back(
        fmt::format(R"(The file has {}, and no multiplier. If holdings count contracts and not units, add a )"
                    R"("multiplier" or a "default_multiplier")",
                    in_quotes(sign->name)));
  }
  return rules.dump();
}

}  // namespace kestrel::importer
