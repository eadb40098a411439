#include "base/csv/plain_number.h"

#include <algorithm>
#include <array>

namespace kestrel::csv {
namespace {

constexpr std::string_view kDigits = "0123456789";

bool take_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::string_view take_digits(std::string_view& text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of(kDigits));
  text.remove_prefix(digits.size());
  return digits;
}

bool take_minus(std::string_view& text) {
  if (text.starts_with('(') && text.ends_with(')')) {
    text = text.substr(1, text.size() - 2);
    return true;
  }
  if (text.ends_with('-')) {
    text.remove_suffix(1);
    return true;
  }
  return !take_prefix(text, "+") && (take_prefix(text, "-") || take_prefix(text, "\u2212"));
}

/// The digits before the decimal mark.
std::optional<std::string> take_whole(std::string_view& text, char decimal_mark) {
  const std::array<std::string_view, 7> marks = {
      decimal_mark == '.' ? "," : ".", " ", "\u00A0", "\u202F", "\u2009", "'", "\u2019"};
  std::string whole(take_digits(text));
  const auto* const mark =
      std::ranges::find_if(marks, [&](std::string_view one) { return text.starts_with(one); });
  if (mark == marks.end()) return whole;
  if (whole.empty() || whole.size() > 3 || whole.starts_with('0')) return {};
  std::string_view group;
  while (take_prefix(text, *mark)) {
    group = take_digits(text);
    if (group.size() != 2 && group.size() != 3) return {};
    whole += group;
  }
  if (group.size() != 3) return {};
  return whole;
}

bool is_exponent(std::string_view text) {
  if (!take_prefix(text, "e") && !take_prefix(text, "E")) return false;
  if (!take_prefix(text, "-")) take_prefix(text, "+");
  return !take_digits(text).empty() && text.empty();
}

}  // namespace

std::optional<std::string> plain_number(std::string_view text, char decimal_mark) {
  const bool negative = take_minus(text);
  const std::optional<std::string> whole = take_whole(text, decimal_mark);
  const std::string_view fraction = take_prefix(text, {&decimal_mark, 1}) ? take_digits(text) : "";
  if (!whole || (whole->empty() && fraction.empty()) || (!text.empty() && !is_exponent(text))) return {};
  std::string plain = (negative ? "-" : "") + (whole->empty() ? "0" : *whole);
  if (!fraction.empty()) plain.append(".").append(fraction);
  return plain.append(text);
}

}  // namespace kestrel::csv
