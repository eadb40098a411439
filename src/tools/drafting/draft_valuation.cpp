#include "tools/drafting/draft_valuation.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/csv/column_name.h"
#include "base/csv/placeholder.h"
#include "base/record/text.h"
#include "tools/drafting/draft_source.h"
#include "tools/importer/column_reader.h"
#include "tools/importer/number_cell.h"

namespace kestrel::drafting {
namespace {

// Each pattern is for a name in lower case, without spaces or decoration. The best come first.
constexpr std::array kPrices = {
    "(px)?last(sale|trade|traded)?(price?|px)?|ltp|(current|market|latest)price|letzter(kurs)?",
    "price|px|kurs|preis|prix|cours|precio|prezzo|koers", "(px)?(close|closing|cls)(price?|px)?|schlusskurs",
    "(px)?(mark|mid|mean)(price?|px)?|nav", "(px)?(settle|settlement|sttlm)(price?|px)?"};
/// Only for a file with none of the above. So is "price" before a currency's code.
constexpr const char* kBids = "(px|best)?bid(price?|px)?|geld(kurs)?";
constexpr std::string_view kLeastPrices = "adj(usted)?close|prev(ious)?close|(unit|share|clean)price";
/// Not "Market Currency": funds list that beside prices in their own.
constexpr std::array kCurrencies = {"(price|quote|trading)(currency|ccy|curr?)",
                                    "currency(code)?|ccy|curr?|crncy|währung|devise",
                                    "waehrung|valuta|moneda|moeda|divisa|ccycode|currencyiso|isocurrency"};
constexpr std::array kMultipliers = {"(contract|price)?(multiplier|mult)|pointvalue",
                                     "contractsize|kontraktgröße"};
constexpr std::array kNames = {"(security|instrument|company|long|full)?name|bezeichnung",
                               "(security)?description|company|security"};
constexpr std::string_view kCurrencyCodes = "USD|EUR|GBP|GBX|JPY|CHF|CAD|AUD|INR|CNY|HKD|KRW|SEK|NOK|DKK|SGD";
/// These are not looked for at the end of a name, where some would end a word.
constexpr std::string_view kRarerCodes =
    "NZD|CNH|RMB|TWD|BRL|MXN|ZAR|ZAC|PLN|CZK|HUF|RON|TRY|RUB|ILS|ILA|AED|SAR|THB|IDR|MYR|PHP|VND|CLP|COP|ARS";
/// These are looked for only in cells.
constexpr std::string_view kRarestCodes =
    "AFN|ALL|AMD|AOA|AZN|BAM|BBD|BDT|BGN|BHD|BMD|BND|BOB|BSD|BWP|BYN|CRC|DOP|DZD|EGP|ETB|FJD|GEL|GHS|GTQ|HNL|"
    "HRK|IQD|IRR|ISK|JMD|JOD|KES|KHR|KWD|KYD|KZT|LAK|LBP|LKR|MAD|MDL|MKD|MMK|MNT|MOP|MUR|MWK|MZN|NAD|NGN|NPR|"
    "OMR|PAB|PEN|PGK|PKR|PYG|QAR|RSD|RWF|TND|TTD|TZS|UAH|UGX|UYU|UZS|VES|XAF|XCD|XOF|ZMW|ZWG";
constexpr std::string_view kCurrencyWords =
    "dollar|euro|yen|pound|pence|sterling|franc|franken|yuan|renminbi|rupee|rupiah|won|kron[aeo][rn]?|peso|"
    "real|"
    "rand|lira|rouble|ruble|zloty|forint|koruna|shekel|dirham|dinar|riyal|baht|ringgit|naira|shilling";
constexpr std::size_t kMostCurrencies = 200;
/// Two prices of one record are seldom further apart.
constexpr double kMostApart = 10;
constexpr std::ptrdiff_t kRowsThatTell = 3;

/// What a column that a rule may name holds.
struct RuleColumn {
  const Field* field;
  importer::ColumnReader reader;
  std::optional<std::pair<std::int64_t, std::int64_t>> range;  ///< But for the marks.
  std::set<std::string> marks;                                 ///< Numbers that vendors write for no value.
  std::set<std::string> texts;
  std::ptrdiff_t agreement = 0;  ///< Rows in which it is near the first price, less those in which it is not.
  bool has_sign = false;
  bool has_twin = false;  ///< Another column is named as well for the same rule.

  /// Gives the row's number, or 0 if it has none.
  double add(const csv::TableRow& row, char decimal_mark) {
    const std::string_view cell = csv::trimmed(reader.filled(row));
    if (field->type == FieldType::kText && !cell.empty() && texts.size() < kMostCurrencies)
      texts.emplace(cell);
    const std::optional<std::string> plain =
        is_textual(field->type) ? std::nullopt : importer::plain_amount(cell, decimal_mark);
    if (!plain) return 0;
    has_sign = has_sign || !importer::currency_sign(cell).empty();
    const std::int64_t number = std::get<std::int64_t>(parse_value(*field, *plain));
    if (csv::is_placeholder_number(*plain)) {
      marks.insert(*plain);
      return 0;
    }

    range = {std::min(number, range ? range->first : number),
             std::max(number, range ? range->second : number)};
    return static_cast<double>(number) / std::pow(10, field->scale);
  }

  [[nodiscard]] bool has_several_currencies() const {
    static const RE2 kKnown(fmt::format("(?i){}|{}|{}|[$€£¥]|(.* )?({})s?", kCurrencyCodes, kRarerCodes,
                                        kRarestCodes, kCurrencyWords));
    static const RE2 kCode(fmt::format("(?i)[a-z]{{3}}|[$€£¥]|(.* )?({})s?", kCurrencyWords));
    static const RE2 kHeader("(?i)currency|ccy|crncy|währung|waehrung");
    static const RE2 kWord(R"(\D*\pL\D*)");
    const auto count = [&](const RE2& pattern) {
      return std::ranges::count_if(texts,
                                   [&](const std::string& text) { return RE2::FullMatch(text, pattern); });
    };
    return (count(kCode) > 1 && 2 * count(kKnown) >= std::ssize(texts)) ||
           (RE2::PartialMatch(field->name, kHeader) && count(kWord) > 1);
  }

  /// As a German Valuta does.
  [[nodiscard]] bool holds_dates() const {
    static const RE2 kDate(R"(\d{1,4}[./-]\d\d?[./-]\d{2,4}|20\d{6})");
    const auto is_date = [](const std::string& text) { return RE2::FullMatch(text, kDate); };
    if (range) return is_date(std::to_string(range->first)) && is_date(std::to_string(range->second));
    return !texts.empty() && std::ranges::all_of(texts, is_date);
  }

  void describe(std::string_view role, Notes& notes) const {
    const std::string name = in_quotes(field->name);
    if (range) {
      notes.push_back(fmt::format("The {} {} runs from {} to {}", role, name,
                                  format_value(*field, range->first), format_value(*field, range->second)));
    }
    for (const std::string& mark : marks)
      notes.push_back(fmt::format("Took {} in {} for a mark of no {}", mark, name, role));
  }
};

using RuleColumns = std::vector<RuleColumn>;

/// For each pattern, the first column of one of these types that fits it.
RuleColumns named_like(const importer::Source& source, const Schema& schema,
                       std::span<const char* const> patterns, std::initializer_list<FieldType> types) {
  RuleColumns found;
  for (const char* pattern : patterns) {
    RuleColumns fitting;
    for (std::size_t at = 0; at < source.columns.size(); ++at) {
      const importer::SourceColumn& column = source.columns[at];
      const std::optional<FieldIndex> field = schema.find(column.field);
      std::string name = csv::bare_name(column.field);
      std::erase(name, ' ');
      const bool is_repeated =
          column.field == column.header &&
          std::ranges::count(source.columns, column.header, &importer::SourceColumn::header) > 1;
      if (field && std::ranges::count(types, schema.fields[*field].type) > 0 && RE2::FullMatch(name, pattern))
        fitting.push_back({.field = &schema.fields[*field], .reader = {source, at}, .has_twin = is_repeated});
    }
    if (fitting.size() > 1) fitting.front().has_twin = true;
    if (!fitting.empty()) found.push_back(fitting.front());
  }
  return found;
}

/// All but the key's.
RuleColumns text_columns(const importer::Source& source, const Schema& schema) {
  RuleColumns found;
  for (std::size_t at = 0; at < source.columns.size(); ++at) {
    const std::optional<FieldIndex> field = schema.find(source.columns[at].field);
    if (field && *field != kKeyField && schema.fields[*field].type == FieldType::kText)
      found.push_back({.field = &schema.fields[*field], .reader = {source, at}});
  }
  return found;
}

bool names_pence(const std::string& text) { return RE2::PartialMatch(text, R"(GBp|GBX|\b[Pp]ence\b)"); }

/// USD for "Price (USD)" and "price_usd", and GBX for "Price (GBp)". A sign or a longer remark names none.
std::string currency_named_by(const std::string& name) {
  std::string code;
  if (!RE2::FullMatch(name, fmt::format(R"((?i)[\pL ]+?[ _]?[(\[]?(?:in )?({}|pence)[)\]]?)", kCurrencyCodes),
                      &code))
    return "";
  if (names_pence(code)) return "GBX";
  if (csv::is_scaled_unit(code)) return "";
  std::ranges::transform(code, code.begin(), [](unsigned char letter) { return std::toupper(letter); });
  return code;
}

/// A remark, a sign or a code may say what a column's numbers are in.
bool is_decorated(const std::string& name) {
  return !RE2::FullMatch(name, R"([\pL\pN _.*-]+)") || RE2::FullMatch(name, "(?i)price[ _-]?[a-z]{3}");
}

/// Why the price's currency cannot be told, or nothing.
std::string doubt_on_currency(const importer::Source& source, const RuleColumns& prices,
                              const RuleColumn* currency) {
  for (const auto* lines : {&source.above, &source.between, &source.below}) {
    if (std::ranges::any_of(*lines, names_pence)) return "the file speaks of pence";
  }
  if (currency == nullptr) return "";
  const std::string column = in_quotes(currency->field->name);
  if (is_decorated(currency->field->name)) return column + " may not be the price's currency";
  for (const std::string& text : currency->texts) {
    if (!RE2::FullMatch(text, "[A-Za-z]{3}"))
      return fmt::format("{} has {}, which is no currency's code", column, in_quotes(text));
  }
  for (const RuleColumn& price : prices) {
    if (is_decorated(price.field->name) || (price.has_sign && currency->texts.size() > 1))
      return fmt::format("{} may not be in the currencies of {}", in_quotes(price.field->name), column);
  }
  return "";
}

RuleColumns price_columns(const importer::Source& source, const Schema& schema) {
  RuleColumns found = named_like(source, schema, kPrices, {FieldType::kInt, FieldType::kDecimal});
  if (found.empty()) {
    const std::string least = fmt::format("{}|price(?i:{}|{})", kLeastPrices, kCurrencyCodes, kRarerCodes);
    found =
        named_like(source, schema, std::array{kBids, least.c_str()}, {FieldType::kInt, FieldType::kDecimal});
  }
  // Only those that are quoted as the first is can stand in for it.
  RuleColumns prices;
  std::ranges::copy_if(found, std::back_inserter(prices), [&](const RuleColumn& it) {
    const std::string& first = found.front().field->name;
    return (!it.has_twin || &it == found.data()) &&
           currency_named_by(it.field->name) == currency_named_by(first) &&
           csv::symbol_in(it.field->name) == csv::symbol_in(first);
  });
  return prices;
}

void study_columns(const importer::InputFile& file, const importer::Source& source, RuleColumns& prices,
                   RuleColumns& currencies, RuleColumns& multipliers, RuleColumns& others) {
  const char mark = source.decimal_mark.value_or('.');
  RuleColumn& price = prices.front();
  for_each_full_row(file, source, [&](const csv::TableRow& row) {
    const double first = price.add(row, mark);
    for (RuleColumn& other : std::span(prices).subspan(1)) {
      if (const double number = other.add(row, mark); number != 0 && first != 0)
        other.agreement +=
            std::abs(number / first) < kMostApart && std::abs(first / number) < kMostApart ? 1 : -1;
    }
    for (RuleColumns* columns : {&currencies, &multipliers, &others}) {
      for (RuleColumn& column : *columns) column.add(row, mark);
    }
  });
}

/// A column that is mostly far from the price, such as a fund's whole NAV, cannot stand in for it.
RuleColumns without_strays(const RuleColumns& prices) {
  RuleColumns kept;
  std::ranges::copy_if(prices, std::back_inserter(kept),
                       [](const RuleColumn& it) { return it.agreement > -kRowsThatTell; });
  return kept;
}

void propose_prices(RuleColumns& prices, nlohmann::ordered_json& rules, Notes& notes) {
  // Where prices go below zero, as those of spreads do, -1 is one like any other.
  const bool has_negatives =
      std::ranges::any_of(prices, [](const RuleColumn& it) { return it.range && it.range->first < 0; });
  const auto is_minus_one = [](const std::string& mark) { return mark.starts_with("-1"); };
  const bool has_minus_one = std::ranges::any_of(
      prices, [&](const RuleColumn& it) { return std::ranges::any_of(it.marks, is_minus_one); });
  if (has_negatives && !has_minus_one) rules["true_prices"].push_back("-1");
  if (has_negatives && has_minus_one)
    notes.emplace_back(
        R"(A price of -1 may be true or stand for none, so it is not valued. Add it to "true_prices" or to "no_value")");
  for (RuleColumn& price : prices) {
    rules["price"].push_back(price.field->name);
    if (has_negatives) std::erase_if(price.marks, is_minus_one);
    for (const std::string& mark : price.marks) {
      if (std::ranges::count(rules["no_value"], nlohmann::ordered_json(mark)) == 0)
        rules["no_value"].push_back(mark);
    }
    price.describe("price", notes);
  }
}

RuleColumns columns_filling(const std::string& field, const importer::Source& source, const Schema& schema) {
  const auto column = std::ranges::find(source.columns, field, &importer::SourceColumn::field);
  const std::optional<FieldIndex> index = schema.find(field);
  if (!index || column == source.columns.end()) return {};
  return {{.field = &schema.fields[*index],
           .reader = {source, static_cast<std::size_t>(column - source.columns.begin())}}};
}

/// The column that the operator names, or while that is open, the one that is named like a multiplier.
RuleColumns multiplier_columns(const importer::Source& source, const Schema& schema, const PriceTerms& terms,
                               nlohmann::ordered_json& rules) {
  set_multiplier(rules, terms.multiplier, schema);
  if (rules.contains("multiplier")) return columns_filling(rules["multiplier"], source, schema);
  RuleColumns named =
      named_like(source, schema, kMultipliers, {FieldType::kInt, FieldType::kDecimal, FieldType::kText});
  if (named.empty() || terms.multiplier.empty()) return named;
  throw InputError(
      fmt::format("it has the column {}, which --multiplier {} would override. Give --multiplier that "
                  "column, or leave it out with --ignore-columns",
                  in_quotes(named.front().field->name), terms.multiplier.front()));
}

/// What the rules are to say of the currency, or else why they cannot.
struct Currency {
  std::string code;
  RuleColumns columns;
  RuleColumns others;  ///< Where else the file may name currencies.
  bool is_given = false;

  Currency(const importer::Source& source, const Schema& schema, const PriceTerms& terms,
           const RuleColumn& price)
      : is_given(!terms.currency.empty() && terms.currency != kAsGiven) {
    if (!is_given) {
      code = currency_named_by(price.field->name);
      if (!code.empty()) return;
      columns = named_like(source, schema, kCurrencies, {FieldType::kText, FieldType::kInt});
      others = text_columns(source, schema);
      return;
    }
    columns = columns_filling(terms.currency, source, schema);
    if (columns.empty()) code = terms.currency;
    if (columns.empty() ? !RE2::FullMatch(code, "[A-Z]{2}[A-Za-z]")
                        : columns.front().field->type != FieldType::kText)
      throw InputError(
          fmt::format("--currency {} is neither a column of text, nor a code such as USD, nor {}",
                      in_quotes(terms.currency), kAsGiven));
  }

  /// Once the columns have been studied. Empty if there is none.
  std::string doubt(const importer::Source& source, const RuleColumns& prices) {
    if (is_given) return "";
    if (!columns.empty() && columns.front().has_twin)
      return "another column may be meant in place of " + in_quotes(columns.front().field->name);
    if (std::ranges::all_of(columns, &RuleColumn::holds_dates)) columns.clear();
    const auto mixed = std::ranges::find_if(others, &RuleColumn::has_several_currencies);
    if (columns.empty() && mixed != others.end())
      return in_quotes(mixed->field->name) + " has several currencies, which may be the price's";
    if (!columns.empty() && columns.front().field->type != FieldType::kText)
      return in_quotes(columns.front().field->name) + " holds no currencies' codes";
    if (!code.empty() && code != "GBP") return "";
    return doubt_on_currency(source, prices, columns.empty() ? nullptr : columns.data());
  }
};

}  // namespace

DraftedRules draft_valuation(const importer::InputFile& file, const importer::Source& source,
                             const Schema& schema, const PriceTerms& terms, Notes& notes) {
  const auto propose_none = [&](std::string_view reason, std::string_view remedy) {
    notes.push_back(fmt::format("Proposed no rules for valuing portfolios: {}. {}", reason, remedy));
    return DraftedRules();
  };
  constexpr std::string_view kByHand = R"(Add "valuation" with a "price", a currency and a multiplier)";
  RuleColumns prices = price_columns(source, schema);
  if (prices.empty()) return propose_none("no one column of numbers is named like a price", kByHand);
  if (prices.front().has_twin)
    return propose_none("another column may be meant in place of " + in_quotes(prices.front().field->name),
                        kByHand);
  nlohmann::ordered_json rules = {{"price", nlohmann::json::array()}, {"no_value", marks_of(terms)}};
  RuleColumns multipliers = multiplier_columns(source, schema, terms, rules);
  Currency currency(source, schema, terms, prices.front());
  study_columns(file, source, prices, currency.columns, multipliers, currency.others);
  prices = without_strays(prices);
  if (const std::string doubt = currency.doubt(source, prices); !doubt.empty())
    return propose_none(doubt, "Give --currency a column or a code");
  propose_prices(prices, rules, notes);
  if (!currency.code.empty()) {
    rules["default_currency"] = currency.code;
  } else if (!currency.columns.empty()) {
    rules["currency"] = currency.columns.front().field->name;
  } else {
    notes.emplace_back(
        "The file names no currency, so totals will have none unless --currency gives its code");
  }
  DraftedRules draft;
  if (!multipliers.empty()) {
    const RuleColumn& multiplier = multipliers.front();
    multiplier.describe("multiplier", notes);
    for (const std::string& mark : multiplier.marks)
      draft.no_value.push_back(fmt::format("{}={}", multiplier.field->name, mark));
  }
  if (const RuleColumns names = named_like(source, schema, kNames, {FieldType::kText});
      !names.empty() && !names.front().has_twin)
    rules["name"] = names.front().field->name;
  notes.push_back("Proposed these rules for valuing portfolios, from the columns' names: " + rules.dump());
  leave_open(rules, terms);
  draft.json = rules.dump();
  if (const std::string open = open_questions(draft.json); !open.empty())
    notes.push_back("No file shows these, and `create` needs them. Draft again with:" + open);
  return draft;
}

bool describes_instruments(const Schema& schema, const std::string& field) {
  const nlohmann::json rules = nlohmann::json::parse(schema.valuation, nullptr, false);
  return rules.is_object() &&
         std::ranges::any_of(std::array{"currency", "multiplier", "name"}, [&](const char* rule) {
           return rules.contains(rule) && rules.at(rule) == field;
         });
}

}  // namespace kestrel::drafting
