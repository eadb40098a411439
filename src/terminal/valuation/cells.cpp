#include "terminal/valuation/cells.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/csv/column_name.h"
#include "base/csv/line_pattern.h"
#include "base/csv/placeholder.h"
#include "base/csv/plain_number.h"
#include "base/csv/row_reader.h"

namespace kestrel::valuation {
namespace {

constexpr std::size_t kLongestUnit = 12;
constexpr std::size_t kLongestDate = 64;

bool is_capital(char letter) { return letter >= 'A' && letter <= 'Z'; }
bool is_small(char letter) { return letter >= 'a' && letter <= 'z'; }
bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }
bool is_dash(std::string_view cell) { return cell == "-" || cell == "–" || cell == "—" || cell == "−"; }

bool take_out(std::string& text, std::string_view part) {
  const std::size_t at = text.find(part);
  if (at != std::string::npos) text.erase(at, part.size());
  return at != std::string::npos;
}

std::optional<Amount> amount_in(std::string_view figures, char decimal_mark) {
  if (std::ranges::all_of(figures, is_digit)) return Amount::parse(figures);
  const std::optional<std::string> plain = csv::plain_number(figures, decimal_mark);
  return plain ? Amount::parse(*plain) : std::nullopt;
}

}  // namespace

std::string currency_code(std::string_view text) {
  if (text == "GBp") return "GBX";
  std::string code(text);
  if (text.size() == 3 && is_capital(text[0]) && is_capital(text[1]) && is_small(text[2])) return code;
  for (char& letter : code) letter = is_small(letter) ? static_cast<char>(letter - 'a' + 'A') : letter;
  return code;
}

bool is_currency_code(std::string_view text) {
  return text.size() == 3 &&
         std::ranges::all_of(text, [](char byte) { return is_capital(byte) || is_small(byte); });
}

double units_per_dollar(std::string_view code) {
  static const std::map<std::string_view, double> kUnits = {
      {"AED", 3.7}, {"AUD", 1.5},   {"BRL", 5.5},  {"CAD", 1.35}, {"CHF", 0.87}, {"CLP", 900},  {"CNH", 7},
      {"CNY", 7},   {"CZK", 22},    {"DKK", 7},    {"EUR", 0.9},  {"GBP", 0.78}, {"GBX", 78},   {"HKD", 8},
      {"HUF", 350}, {"IDR", 16000}, {"ILS", 3.5},  {"INR", 90},   {"JPY", 150},  {"KRW", 1400}, {"MXN", 20},
      {"MYR", 4.4}, {"NOK", 10},    {"NZD", 1.65}, {"PHP", 60},   {"PLN", 4},    {"RUB", 90},   {"SAR", 3.75},
      {"SEK", 10},  {"SGD", 1.3},   {"THB", 35},   {"TRY", 45},   {"TWD", 30},   {"USD", 1},    {"ZAR", 18}};
  const auto found = code.size() == 3 ? kUnits.find(code) : kUnits.end();
  return found == kUnits.end() ? 0 : found->second;
}

std::string currency_of_mark(std::string_view mark) {
  static const std::map<std::string_view, std::string_view> kSigns = {
      {"$", "$"},     {"US$", "USD"}, {"C$", "CAD"},  {"CA$", "CAD"}, {"A$", "AUD"},
      {"HK$", "HKD"}, {"R$", "BRL"},  {"€", "EUR"},   {"£", "GBP"},   {"¥", "JPY"},
      {"₹", "INR"},   {"₩", "KRW"},   {"GBp", "GBX"}, {"p", "GBX"}};
  if (const auto sign = kSigns.find(mark); sign != kSigns.end()) return std::string(sign->second);
  return std::string(is_currency(mark) ? mark : "");
}

std::string currency_named_in(std::string_view text) {
  for (const std::string& word : words_of(text)) {
    const std::string code = currency_code(word);
    if (is_currency(code) && text.find(code) != std::string::npos) return code;
  }
  const auto is_letter_at = [&](std::size_t at) {
    return std::isalpha(static_cast<unsigned char>(text[at])) != 0;
  };
  for (const std::string_view sign : {"€", "£", "¥", "₹", "HK$", "CA$", "C$", "A$", "R$", "$"}) {
    const std::size_t at = text.find(sign);
    if (at == std::string::npos) continue;
    const bool ends_word = at > 0 && is_letter_at(at - 1) && is_letter_at(at);
    if (!ends_word) return currency_of_mark(sign);
  }
  return {};
}

bool is_same_currency(std::string_view stated, std::string_view code) {
  if (stated == "$") return code.ends_with('D') || code == "MXN";
  return currency_code(stated) == currency_code(code);
}

std::optional<Figure> figure_in(std::string_view cell, char decimal_mark) {
  std::size_t first = std::ranges::find_if(cell, is_digit) - cell.begin();
  if (first == cell.size()) return {};
  if (first > 0 && cell[first - 1] == decimal_mark) --first;
  const std::size_t end = cell.rend() - std::find_if(cell.rbegin(), cell.rend(), is_digit);
  if (first > kLongestUnit || cell.size() - end > kLongestUnit) return {};
  std::optional<Amount> size = amount_in(cell.substr(first, end - first), decimal_mark);
  if (!size) return {};
  if (end - first == cell.size()) return Figure{std::move(*size)};
  std::string before(cell.substr(0, first));
  std::string after(cell.substr(end));
  const bool is_negative =
      take_out(before, "-") || take_out(before, "−") || take_out(before, "–") ||
      (after.find(')') != std::string::npos && take_out(before, "(") && take_out(after, ")")) ||
      (csv::trimmed(after) == "-" && take_out(after, "-"));
  if (!is_negative) take_out(before, "+");
  const std::string_view prefix = csv::trimmed(before);
  if (!prefix.empty() && (prefix == "p" || currency_of_mark(prefix).empty())) return {};
  const std::string_view suffix = after.size() == 1 && after[0] == decimal_mark ? "" : csv::trimmed(after);
  return Figure{is_negative ? -*size : *size, std::string(suffix.empty() ? prefix : suffix)};
}

std::optional<Amount> any_number_in(std::string_view cell) {
  std::optional<Figure> figure = figure_in(cell, '.');
  if (!figure) figure = figure_in(cell, ',');
  if (!figure || (!figure->unit.empty() && figure->unit != "%" && currency_of_mark(figure->unit).empty()))
    return {};
  return std::move(figure->amount);
}

bool reads_two_ways(std::string_view cell) {
  const std::optional<Figure> by_point = figure_in(cell, '.');
  const std::optional<Figure> by_comma = figure_in(cell, ',');
  return by_point && by_comma && by_point->amount != by_comma->amount;
}

bool is_shortened(std::string_view cell) {
  const std::size_t mark =
      std::ranges::find_if(cell, [](char byte) { return byte == 'e' || byte == 'E'; }) - cell.begin();
  if (mark == cell.size() || !any_number_in(cell)) return false;
  const auto digits =
      std::ranges::count_if(cell.substr(0, mark), [](char byte) { return byte >= '0' && byte <= '9'; });
  return digits > 0 &&
         static_cast<double>(digits) <= any_number_in(cell.substr(mark + 1)).value_or(Amount()).approximate();
}

bool has_number(const Row& row) {
  return std::ranges::any_of(row.cells,
                             [](const std::string& cell) { return any_number_in(cell).has_value(); });
}

bool is_blank(std::string_view cell) {
  return cell.find_first_not_of('-') == std::string::npos || is_dash(cell);
}

std::string folded(std::string_view cell) {
  if (is_dash(cell)) return "-";
  std::string text = csv::folded_name(cell);
  if (const std::string_view trimmed = csv::trimmed(text); trimmed.size() != text.size())
    text = std::string(trimmed);
  if (cell.starts_with('-')) text.insert(0, 1, '-');  // It may be a minus.
  return text;
}

std::vector<std::string> words_of(std::string_view text) {
  if (text.empty()) return {};
  std::vector<std::string> words(1);
  for (const char byte : folded(text)) {
    if (is_small(byte) || is_digit(byte) || (byte & 0x80) != 0) {
      words.back() += byte;
    } else if (!words.back().empty()) {
      words.emplace_back();
    }
  }
  if (words.back().empty()) words.pop_back();
  return words;
}

std::string shape_of(std::string_view cell) {
  // A lone dash may be a sign.
  if (cell.empty() || (!is_dash(cell) && csv::is_placeholder(cell))) return std::string(kBlank);
  if (const std::optional<Amount> number = any_number_in(cell))
    return std::string(number->sign() == 0 ? kZero : number->positive() ? kNumber : kNegative);
  static const csv::LinePattern kDatePattern(kDate);
  const bool may_be_date =
      cell.size() > 4 && cell.size() <= kLongestDate && std::ranges::any_of(cell, is_digit);
  return may_be_date && kDatePattern.matches(cell) ? std::string(kDate) : folded(cell);
}

std::string wording_of(const Row& row, std::optional<std::size_t> symbol) {
  if (!row.wording.empty() && row.worded_with == symbol) return row.wording;
  std::string wording;
  const auto add = [&](std::string_view part) {
    if (!part.empty()) (wording.empty() ? wording : wording.append(", ")).append(part);
  };
  std::string_view figures;
  for (std::size_t column = 0; column < row.cells.size(); ++column) {
    const std::string& cell = row.cells[column];
    if (column == symbol) {
      add(folded(cell));
    } else if (const std::optional<Amount> number = any_number_in(cell)) {
      if (figures != kNumber) figures = number->sign() == 0 ? kZero : kNumber;
    } else if (!csv::is_placeholder(cell)) {
      add(folded(csv::pattern_for({&cell, 1})));
    }
  }
  add(figures);
  row.worded_with = symbol;
  return row.wording = std::move(wording);
}

}  // namespace kestrel::valuation
