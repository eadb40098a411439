#include "tools/drafting/key_shape.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

namespace kestrel::drafting {
namespace {

/// Codes have these for classes, series and venues.
constexpr std::string_view kSignsOfCodes = "$&./:=^_";

}  // namespace

void KeyShape::add(std::string_view key) {
  for (const char byte : key) bytes_.set(static_cast<unsigned char>(byte));
  shortest_ = std::min(shortest_, key.size());
  longest_ = std::max(longest_, key.size());
  has_leading_zero_ = has_leading_zero_ || (key.size() > 1 && key.starts_with('0') &&
                                            key.find_first_not_of("0123456789") == std::string::npos);
}

std::string KeyShape::pattern() const {
  const auto has = [&](int first, int last) {
    while (first <= last && !bytes_[static_cast<std::size_t>(first)]) ++first;
    return first <= last;
  };
  if (longest_ == 0 || has(0, ' ' - 1) || has(0x7F, 0x7F)) return "(?s).+";
  const bool has_small = has('a', 'z');
  const bool is_ascii = !has(0x80, 0xFF);
  const std::string length =
      has_leading_zero_ && shortest_ == longest_ && is_ascii ? fmt::format("{{{}}}", longest_) : "+";
  if (!has(0, '0' - 1) && !has('9' + 1, 0xFF)) return "[0-9]" + length;
  std::string set = fmt::format("A-Z{}0-9{}", has_small ? "a-z" : "", kSignsOfCodes);
  for (char sign = ' '; sign <= '~'; ++sign) {
    if (!has(sign, sign) || std::isalnum(sign) != 0 || sign == '-' ||
        kSignsOfCodes.find(sign) != std::string::npos)
      continue;
    set += fmt::format("{}{}", sign == '\\' || sign == '[' || sign == ']' ? "\\" : "", sign);
  }
  return fmt::format("[{}{}-]{}", set, is_ascii ? "" : "[:^ascii:]", length);
}

}  // namespace kestrel::drafting
