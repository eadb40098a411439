#include "base/csv/column_name.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <regex>
#include <set>

#include "base/csv/row_reader.h"

namespace kestrel::csv {
namespace {

constexpr auto kOrnaments =
    std::to_array<std::string_view>({" ", "*", "#", ":", ".", "'", "\"", "<", ">", "$", "€", "£",
                                     "¥", "₹", "†", "‡", "¹", "²", "³",  "▲", "▼", "↑", "↓"});

std::string_view without_ornaments(std::string_view name) {
  for (std::size_t before = 0; before != name.size();) {
    before = name.size();
    for (const std::string_view ornament : kOrnaments) {
      if (name.starts_with(ornament)) name.remove_prefix(ornament.size());
      if (name.ends_with(ornament)) name.remove_suffix(ornament.size());
    }
  }
  return name;
}

/// Such as "usd m", "in eur bn", "mln shares", "keur", "miljoner" or "10^6". A lone letter among other words
/// is no scale.
bool names_scale(std::string_view remark) {
  static const std::regex kScale = [] {
    constexpr std::string_view kWords = "mm|mn|mil|mill|mln|mlns|bn|bil|bill|bln|mrd|mld|tn|trn|ths|thou";
    constexpr std::string_view kMoney =
        R"(usd|eur|gbp|chf|jpy|cny|hkd|inr|cad|aud|sek|nok|dkk|pln|rs\.?|[a-z]{0,2}\$|€|£|¥|₹)";
    return std::regex(fmt::format(
        R"(\b({0})\b|^(in )?(({1}) ?|[a-z]{{3}},? )?({0}|[kmb]|cr)\.?( ?({1})| [a-z]{{3}}| of .*| shares)?$|^t ?({1})$|trillion|\bmil+([ijy](o|a|ó)|on|ón|hõ)|10\^|\b1e\d|千|万|億|亿)",
        kWords, kMoney));
  }();
  constexpr std::size_t kLongest = 64;
  const std::string_view start = trimmed(remark.substr(0, kLongest));
  return std::regex_search(start.begin(), start.end(), kScale);
}

bool changes_unit(std::string_view remark) {
  constexpr auto kWithin = std::to_array<std::string_view>({"%", "00", "pct", "cent", "thousand", "million",
                                                            "billion", "lakh", "lacs", "crore", "tsd", "mio",
                                                            "lots", "pence", "penny", "agor", "paise"});
  constexpr auto kWhole =
      std::to_array<std::string_view>({"k", "m", "mm", "mn", "mil", "bn", "cr", "p", "gbx", "zac", "zax",
                                       "ila", "usx", "c", "ct", "¢", "bp", "bps"});
  // A price is as much in pence if they are "per share". A letter before a slash may be a ratio's, as in P/E.
  const std::string_view per = remark.substr(0, std::min(remark.find('/'), remark.find(" per ")));
  const bool is_ratio = per.size() == 1 && remark.size() == 3;
  return std::ranges::any_of(kWithin, [&](auto word) { return remark.find(word) != std::string::npos; }) ||
         std::ranges::count(kWhole, without_ornaments(is_ratio ? remark : per)) > 0 ||
         names_scale(is_ratio ? remark : per);
}

std::string_view without_remark(std::string_view name) {
  if (!name.ends_with(')') && !name.ends_with(']')) return name;
  const std::size_t start = name.find_last_of("([");
  if (start == std::string::npos) return name;
  const std::string_view remark = name.substr(start + 1, name.size() - start - 2);
  if (start == 0) return remark;
  return changes_unit(remark) ? name : name.substr(0, start);
}

bool is_capital(char letter) { return letter >= 'A' && letter <= 'Z'; }
bool is_small(char letter) { return letter >= 'a' && letter <= 'z'; }

/// Vendors write a currency's minor unit as its code with a small last letter: GBp, ZAc, USd or ILs.
std::string minor_units_in(std::string_view name) {
  std::string units;
  for (std::size_t at = 0; at + 3 <= name.size(); ++at) {
    const std::string_view code = name.substr(at, 3);
    const bool ends_word = at + 3 == name.size() || !is_small(name[at + 3]);
    const bool is_plural = code[2] == 's' && code != "ILs";
    if (is_capital(code[0]) && is_capital(code[1]) && is_small(code[2]) && ends_word && !is_plural)
      units += code;
  }
  return units;
}

/// Such as "m", "MW" or "mBTC".
bool has_telling_case(std::string_view symbol) {
  return symbol.size() <= 2 || (is_small(symbol[0]) && is_capital(symbol[1]));
}

}  // namespace

std::string_view symbol_in(std::string_view name) {
  name = without_ornaments(name);
  const std::size_t start = name.find_last_of("([");
  if (start == std::string::npos || (!name.ends_with(')') && !name.ends_with(']'))) return {};
  return trimmed(name.substr(start + 1, name.size() - start - 2));
}

bool differ_in_unit(std::string_view one, std::string_view other) {
  const std::string_view first = symbol_in(one);
  const std::string_view second = symbol_in(other);
  return minor_units_in(one) != minor_units_in(other) ||
         (!first.empty() && !second.empty() && first != second &&
          (has_telling_case(first) || has_telling_case(second)));
}

bool same_header(std::string_view one, std::string_view other) {
  // Every row of a file is compared with its header, and nearly all differ in their first letters.
  const auto is_letter_or_digit = [](char it) {
    return is_capital(it) || is_small(it) || (it >= '0' && it <= '9');
  };
  for (std::size_t at = 0; at < std::min(one.size(), other.size()); ++at) {
    if (!is_letter_or_digit(one[at]) || !is_letter_or_digit(other[at])) break;
    if ((one[at] | ' ') != (other[at] | ' ')) return false;
  }
  return folded_name(one) == folded_name(other) && !differ_in_unit(one, other);
}

bool is_scaled_unit(std::string_view unit) {
  return changes_unit(folded_name(unit)) || !minor_units_in(unit).empty();
}

std::string folded_name(std::string_view name) {
  std::string folded(trimmed(name));
  std::size_t size = 0;  // It never grows, so it is written over itself.
  const auto ends_with = [&](char last) { return size > 0 && folded[size - 1] == last; };
  for (const char character : std::string_view(folded)) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_no_break_space = byte == 0xA0 && ends_with('\xC2');
    if (is_no_break_space) --size;
    if (is_no_break_space || character == '_' ||
        (byte <= '-' && std::string_view(" -\t\r\n").find(character) != std::string::npos)) {
      if (!ends_with(' ')) folded[size++] = ' ';
      continue;
    }
    const bool is_upper = (byte >= 'A' && byte <= 'Z') || (byte >= 0x80 && byte <= 0x9E && ends_with('\xC3'));
    folded[size++] = static_cast<char>(is_upper ? byte + ('a' - 'A') : byte);
  }
  folded.resize(size);
  return folded;
}

std::string bare_name(std::string_view name) {
  const std::string folded = folded_name(name);
  const std::string_view bare = without_ornaments(without_remark(without_ornaments(folded)));
  return bare.empty() ? folded : std::string(bare);
}

std::vector<std::size_t> columns_called(std::span<const std::string> header,
                                        std::span<const std::string_view> names) {
  std::set<std::string> wanted;
  for (const std::string_view name : names) wanted.insert(folded_name(name));
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < header.size(); ++column) {
    if (wanted.contains(folded_name(header[column])) || wanted.contains(bare_name(header[column])))
      columns.push_back(column);
  }
  return columns;
}

std::vector<std::string> distinct_names(std::span<const std::string> header) {
  std::set<std::string> taken(header.begin(), header.end());
  std::map<std::string, std::size_t> counts;
  std::vector<std::string> names;
  for (const std::string& name : header) {
    std::size_t& count = ++counts[name];
    if (name.empty() || count == 1) {
      names.push_back(name);
      continue;
    }
    while (!taken.insert(fmt::format("{}_{}", name, count)).second) ++count;
    names.push_back(fmt::format("{}_{}", name, count));
  }
  return names;
}

}  // namespace kestrel::csv
